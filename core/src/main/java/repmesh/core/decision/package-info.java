/** Decides what this node does about each prefix, and announces each change. It sends nothing. */
package repmesh.core.decision;
