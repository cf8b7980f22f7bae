/** Holds every recent verdict in memory and adds them up. It decides nothing. */
package repmesh.core.evidence;
