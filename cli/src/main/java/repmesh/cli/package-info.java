/**
 * The one command, and the two subcommands that run for good: a node and a sensor. The packages
 * below have the rest. All of them parse arguments and print; the work is done in the other
 * modules.
 */
package repmesh.cli;
