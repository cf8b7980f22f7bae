/**
 * The core's disk, on real files. It decides where bytes lie and when they are durable. It may
 * touch the data folder and an archive folder, and nothing else.
 *
 * <p>Pages that are heard go to the spool, where the vault keeps its newest too. Other pages and
 * named values go to one journal. So a sync is one fdatasync, or two if both have grown. In the
 * background the vault's pages move into volumes, and the values of a full journal file that still
 * count go back into the journal. docs/formats.md is the specification.
 */
package repmesh.node.store;
