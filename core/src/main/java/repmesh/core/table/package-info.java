/**
 * Hash tables for keys that an attacker can choose. They iterate in the order of insertion, so the
 * salt changes only their speed. Depends on nothing.
 */
package repmesh.core.table;
