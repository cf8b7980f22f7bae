/** How messages are framed. It decides nothing, and knows no message's content. */
package repmesh.core.wire;
