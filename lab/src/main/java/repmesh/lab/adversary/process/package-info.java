/** Runs a hostile peer as a real node: the threads and sockets that its tricks need. */
package repmesh.lab.adversary.process;
