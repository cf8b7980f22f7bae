/** What a node says of itself. The packages below hold the values and ports that the rules use. */
package repmesh.core;
