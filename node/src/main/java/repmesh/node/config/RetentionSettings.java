package repmesh.node.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** When a node moves old pages to an archive by itself. */
public record RetentionSettings(Path archiveDir, Duration age, long maxVaultBytes) {
  static final List<String> KEYS = List.of("archive_dir", "retain_days", "max_vault_gib");

  private static final long MAX_DAYS = 36_500;
  private static final long MAX_GIB = 1_000_000;

  static @Nullable RetentionSettings read(ConfigFields in, Path folder) {
    // Keeps the disk from filling. Off, since it needs a folder on another disk, and archived
    // entries are no longer served. Turn it on for any node that is to run for months:
    // journal/disk-growth.md.
    if (KEYS.stream().noneMatch(in::has)) {
      return null;
    }
    in.require(
        in.has("archive_dir"),
        "archive_dir",
        () ->
            "is missing: this node deletes no page of its own accord, so name a folder to move them to");
    in.require(
        in.has("retain_days") || in.has("max_vault_gib"),
        "archive_dir",
        () -> "needs retain_days or max_vault_gib, which say what is moved there");
    Path archiveDir = Config.path(in, "archive_dir", folder);
    in.require(
        !archiveDir.normalize().startsWith(Config.path(in, "data_dir", folder).normalize()),
        "archive_dir",
        () -> "must be outside data_dir");
    return new RetentionSettings(
        archiveDir,
        Duration.ofDays(in.has("retain_days") ? in.whole("retain_days", 1, MAX_DAYS) : MAX_DAYS),
        (in.has("max_vault_gib") ? in.whole("max_vault_gib", 1, MAX_GIB) : MAX_GIB) << 30);
  }
}
