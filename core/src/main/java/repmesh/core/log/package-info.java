/**
 * What a reporter writes: entries, news and the signed, hash-chained pages that carry them, and the
 * rules that any reader can check from the pages alone. Pure values.
 */
package repmesh.core.log;
