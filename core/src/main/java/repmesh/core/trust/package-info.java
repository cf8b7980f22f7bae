/** What a node thinks of a reporter. Pure values. */
package repmesh.core.trust;
