/** The narrated demo. It drives a temporary cluster through the API, and checks all it says. */
package repmesh.lab.demo;
