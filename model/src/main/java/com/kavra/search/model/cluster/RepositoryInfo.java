package com.kavra.search.model.cluster;

import com.kavra.search.model.ByteSizes;
import com.kavra.search.model.ErrorType;
import java.util.List;
import java.util.SortedMap;

/**
 * A registered snapshot repository: a directory that every node has mounted.
 *
 * @param settings as they were given. Never modified.
 */
public record RepositoryInfo(String name, SortedMap<String, String> settings) {
  private static final String LOCATION = "location";
  private static final String READ_ONLY = "readonly";
  private static final String SNAPSHOT_RATE = "max_snapshot_bytes_per_sec";
  private static final String RESTORE_RATE = "max_restore_bytes_per_sec";

  /** {@code compress} is accepted and has no effect: in OpenSearch it covers only metadata. */
  private static final List<String> KEYS =
      List.of(LOCATION, READ_ONLY, SNAPSHOT_RATE, RESTORE_RATE, "compress");

  /** Throws a 400 that names an unknown, missing or invalid setting. */
  public void validateSettings() {
    for (String key : settings.keySet()) {
      if (!KEYS.contains(key)) {
        throw ErrorType.INVALID_REPOSITORY.createException(
            "unknown repository setting [%s]; the known settings are %s", key, KEYS);
      }
    }
    if (getLocation().isEmpty()) {
      throw ErrorType.INVALID_REPOSITORY.createException("setting [%s] is required", LOCATION);
    }
    if (!settings.getOrDefault(READ_ONLY, "false").matches("true|false")) {
      throw ErrorType.INVALID_REPOSITORY.createException(
          "setting [%s] must be true or false, got [%s]", READ_ONLY, settings.get(READ_ONLY));
    }
    getSnapshotBytesPerSecond();
    getRestoreBytesPerSecond();
  }

  public String getLocation() {
    return settings.getOrDefault(LOCATION, "");
  }

  public boolean isReadOnly() {
    return "true".equals(settings.get(READ_ONLY));
  }

  /** Returns the limit on what one node writes to the repository. */
  public long getSnapshotBytesPerSecond() {
    return parseRate(SNAPSHOT_RATE, "40mb");
  }

  /** Returns the limit on what one node reads from the repository. */
  public long getRestoreBytesPerSecond() {
    return parseRate(RESTORE_RATE, "200mb");
  }

  private long parseRate(String key, String defaultValue) {
    String text = settings.getOrDefault(key, defaultValue);
    long rate =
        ByteSizes.parseBytes(text)
            .orElseThrow(
                () ->
                    ErrorType.INVALID_REPOSITORY.createException(
                        "setting [%s] must be a size such as 40mb, or 0 for no limit, got [%s]",
                        key, text));
    return rate == 0 ? Long.MAX_VALUE : rate;
  }
}
