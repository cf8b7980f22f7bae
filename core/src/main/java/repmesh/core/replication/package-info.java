/** Makes a log durable: the author's tail, its holders' copies, and their receipts. */
package repmesh.core.replication;
