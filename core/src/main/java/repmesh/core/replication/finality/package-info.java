/**
 * Decides which head of each log is final, from the marks that the seats keep beside their keys.
 */
package repmesh.core.replication.finality;
