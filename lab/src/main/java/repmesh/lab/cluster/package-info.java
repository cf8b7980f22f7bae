/**
 * Meshes of real processes: lays one out in a folder, starts and stops its nodes, and injects
 * faults. It reaches a node only from outside, through files, signals, the firewall and the API.
 * Linux only.
 */
package repmesh.lab.cluster;
