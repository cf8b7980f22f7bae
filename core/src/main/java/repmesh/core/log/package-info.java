/** What a reporter signs: pages and heartbeats, their bytes, and how much of them it may write. */
package repmesh.core.log;
