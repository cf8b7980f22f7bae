/**
 * Who exists: keys, the signed roster, guests, and the split into cells. It never says who is
 * believed. Pure values.
 */
package repmesh.core.roster;
