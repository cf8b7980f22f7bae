/**
 * An operator's daily commands. They ask a running node, or read a proof or an archive that one has
 * made.
 */
package repmesh.cli.operate;
