/**
 * The core's disk, on real files. It decides where bytes lie and when they are durable. It may
 * touch the data folder and an archive folder, and nothing else.
 *
 * <p>Vault pages and named values go to one journal, so that a sync is one fdatasync. Full journal
 * files are emptied in the background: pages into volumes, and values that still count back into
 * the journal. docs/formats.md is the specification.
 */
package repmesh.node.store;
