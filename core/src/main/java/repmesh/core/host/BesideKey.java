package repmesh.core.host;

/**
 * What a node must not forget when its {@link Disk} is wiped or rolled back.
 *
 * @param lastSeal is made with the key, empty
 * @param keptPages for which pages of other logs the node has given receipts
 * @param requestKeys which idempotency keys its own log has
 * @param firstLogs which guests it has seen write before their keys had another number
 * @param receipts which drafts of other logs it has held
 */
public record BesideKey(
    SideRecord lastSeal,
    SideRecord keptPages,
    SideRecord requestKeys,
    SideRecord firstLogs,
    SideRecord receipts) {
  /** For a new key that ends with its process. */
  public static BesideKey inMemory() {
    return new BesideKey(
        new MemorySideRecord(),
        new MemorySideRecord(),
        new MemorySideRecord(),
        new MemorySideRecord(),
        new MemorySideRecord());
  }
}
