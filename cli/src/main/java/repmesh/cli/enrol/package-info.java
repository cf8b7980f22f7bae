/** The commands that say who is in a mesh: keys, the roster and guests. */
package repmesh.cli.enrol;
