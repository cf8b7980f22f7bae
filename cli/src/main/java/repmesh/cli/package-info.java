/** The one command. It parses arguments and prints; the work is done in the other modules. */
package repmesh.cli;
