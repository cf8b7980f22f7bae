/**
 * Converts the folders of earlier releases, before a node's core is made. It touches only the
 * storage that it is handed, and no other package of the core calls it.
 */
package repmesh.core.migration;
