/** Decides who exists and who counts: the roster in force, the guests, and the proven forkers. */
package repmesh.core.membership;
