/**
 * Puts the core on a real machine: it joins links, disk, clocks and API to one {@code Core}, starts
 * them and stops them. It decides nothing about the mesh.
 */
package repmesh.node;
