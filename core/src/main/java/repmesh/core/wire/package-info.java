/** The messages between nodes, and their encoding. docs/formats.md is the specification. */
package repmesh.core.wire;
