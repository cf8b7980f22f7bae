/** What each node says of its own health, for operators. No decision reads it. */
package repmesh.core.status;
