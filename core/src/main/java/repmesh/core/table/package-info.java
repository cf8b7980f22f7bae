/**
 * Hash tables for keys that an attacker can choose. They iterate in the order of insertion, so the
 * salt changes only their speed. Also tables by the numbers of reporters, which are mostly arrays.
 * Depends on nothing.
 */
package repmesh.core.table;
