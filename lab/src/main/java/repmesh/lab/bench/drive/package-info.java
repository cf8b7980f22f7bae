/**
 * Loads, harms and watches the nodes of one machine, through their API and the operating system
 * alone. Start at {@link repmesh.lab.bench.drive.Driver}.
 */
package repmesh.lab.bench.drive;
