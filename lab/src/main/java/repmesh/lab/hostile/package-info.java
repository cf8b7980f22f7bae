/**
 * Hostile peers. Each is an honest node inside a wrapper that holds its key and stands between it
 * and its links, so the same code runs in the simulator and as a real process. Like the core, it
 * has no thread, socket or clock of its own.
 */
package repmesh.lab.hostile;
