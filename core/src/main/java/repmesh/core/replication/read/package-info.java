/** Gets stored pages from their holders and proves them: for clients' reads, and for repair. */
package repmesh.core.replication.read;
