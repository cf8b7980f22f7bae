/**
 * Loads a mesh, harms it, and records what it says. It touches a node only through the public API
 * and the operating system, and judges nothing.
 */
package repmesh.lab.check.drive;
