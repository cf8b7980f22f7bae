/**
 * Holds a history to the promises. It reads nothing but the history, and shares no code with the
 * mesh. Wherever a time is uncertain, the mesh has the benefit of the doubt.
 */
package repmesh.lab.check.judge;
