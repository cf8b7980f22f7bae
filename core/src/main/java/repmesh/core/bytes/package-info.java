/** The primitives of every format: numbers, byte strings and hashes. Depends on nothing. */
package repmesh.core.bytes;
