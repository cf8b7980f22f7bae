/**
 * Who exists: keys, the signed roster, guests, the split into cells, and the numbers that depend on
 * the size of the mesh. It never says who is believed. Pure values.
 */
package repmesh.core.roster;
