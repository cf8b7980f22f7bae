/**
 * The third core, as docs/protocol.md states it. It touches no thread, socket, file, clock or
 * unseeded randomness. This package only joins the others up.
 */
package repmesh.mesh;
