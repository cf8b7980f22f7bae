/** Writes results and progress, for a person or for a program. Touches stdout and stderr only. */
package repmesh.cli.print;
