package repmesh.node.enforce.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A fast path of another table. It forwards an open connection's packets from a device's ingress
 * hook, so they never reach prerouting.
 */
record Flowtable(String name, int priority, List<String> devices, boolean inHardware) {
  // From linux/netfilter/nf_tables.h.
  private static final int NAME = 2;
  private static final int HOOK = 3;
  private static final int FLAGS = 7;
  private static final int HOOK_PRIORITY = 2;
  private static final int HOOK_DEVICES = 3;
  private static final int DEVICE_NAME = 1;
  private static final int HARDWARE_OFFLOAD = 1;

  static Flowtable read(ByteBuffer attributes) {
    List<ByteBuffer> hooks = NftElements.values(attributes, HOOK).toList();
    return new Flowtable(
        NftElements.values(attributes, NAME).map(Flowtable::text).collect(Collectors.joining()),
        hooks.stream()
            .flatMap(hook -> NftElements.values(hook, HOOK_PRIORITY))
            .mapToInt(ByteBuffer::getInt)
            .sum(),
        hooks.stream()
            .flatMap(hook -> NftElements.values(hook, HOOK_DEVICES))
            .flatMap(devices -> NftElements.values(devices, DEVICE_NAME))
            .map(Flowtable::text)
            .toList(),
        NftElements.values(attributes, FLAGS)
            .anyMatch(flags -> (flags.getInt() & HARDWARE_OFFLOAD) != 0));
  }

  /** For each device, a priority at which a chain comes before all of these. */
  static SortedMap<String, Integer> hooksBefore(List<Flowtable> flowtables) {
    var hooks = new TreeMap<String, Integer>();
    for (Flowtable flowtable : flowtables) {
      if (flowtable.canBePreceded()) {
        flowtable.devices.forEach(device -> hooks.merge(device, flowtable.priority - 1, Math::min));
      }
    }
    return hooks;
  }

  @Nullable String complaint() {
    if (canBePreceded() && !inHardware) {
      return null;
    }
    return "connections that are open in the flowtable %s outlive a block; %s"
        .formatted(
            name,
            inHardware
                ? "take `flags offload` off it"
                : "give it a higher priority, and devices with plain names");
  }

  /** A device's name goes into a script for nft. */
  static boolean isPlain(String device) {
    return device.matches("[\\w.@-]+");
  }

  private boolean canBePreceded() {
    return priority > Integer.MIN_VALUE && devices.stream().allMatch(Flowtable::isPlain);
  }

  static String text(ByteBuffer zeroEnded) {
    return UTF_8.decode(zeroEnded).toString().split("\0", 2)[0];
  }
}
