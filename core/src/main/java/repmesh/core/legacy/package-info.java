/**
 * Reads what disk versions 6 to 8 signed and stored. It decides nothing and touches nothing but
 * bytes. Their pages stay as they are for good, since only those bytes bear their authors' seals.
 */
package repmesh.core.legacy;
