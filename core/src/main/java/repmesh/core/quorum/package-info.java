/** The settings that all nodes share. Pure values. */
package repmesh.core.quorum;
