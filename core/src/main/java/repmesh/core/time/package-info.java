/** Decides the mesh's time, which never goes back, from the peers' and the machine's clocks. */
package repmesh.core.time;
