package repmesh.node.enforce;

/**
 * Why a device holds an entry, which tells the next run how to find out whether it still should.
 */
enum Origin {
  /** A pooled block or a deny. A fresh node knows them all. */
  POOLED,

  /** The node's own decision, which it finds again only once it has all its evidence. */
  OWN,

  /** A route of the router's within a block. The entry hides it, so it cannot be found again. */
  ROUTE
}
