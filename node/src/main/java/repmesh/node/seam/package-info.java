/** What the API, the monitor and the enforcers may ask of the core. It decides nothing. */
package repmesh.node.seam;
