/** What a node decides of a prefix. Pure values. */
package repmesh.core.decision.state;
