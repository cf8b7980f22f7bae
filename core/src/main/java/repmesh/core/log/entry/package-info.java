/** What a reporter writes. Pure values. */
package repmesh.core.log.entry;
