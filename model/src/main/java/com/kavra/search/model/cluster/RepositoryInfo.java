package com.kavra.search.model.cluster;

import com.google.common.base.Splitter;
import com.kavra.search.model.ByteSizes;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import java.util.SortedMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A registered snapshot repository: a directory that every node has mounted, or an S3 bucket.
 *
 * @param settings as they were given. Never modified.
 */
public record RepositoryInfo(String name, SortedMap<String, String> settings) {
  static final String LOCATION = "location";
  static final String READ_ONLY = "readonly";
  static final String SNAPSHOT_RATE = "max_snapshot_bytes_per_sec";
  static final String RESTORE_RATE = "max_restore_bytes_per_sec";

  static final String BUCKET = "bucket";
  static final String BASE_PATH = "base_path";
  static final String CLIENT = "client";
  static final String PART_SIZE = "buffer_size";

  private static final Pattern BUCKET_SYNTAX = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

  /** A service may resolve a segment of dots as a relative path. */
  private static final Pattern BASE_PATH_SYNTAX =
      Pattern.compile("(?=[\\w./=-]{0,512}$)(?!(.*/)?\\.+(/|$)).*");

  private static final long MIN_PART_BYTES = 5L << 20;
  private static final long MAX_PART_BYTES = 5L << 30;

  /** Throws a 400 that names an unknown, missing or invalid setting. */
  public void validateSettings() {
    getType().checkKeys(settings);
    if (getType() == RepositoryType.S3) {
      if (!BUCKET_SYNTAX.matcher(getBucket()).matches()) {
        throw rejectSetting(BUCKET, "a bucket name that matches " + BUCKET_SYNTAX);
      }
      if (!BASE_PATH_SYNTAX.matcher(settings.getOrDefault(BASE_PATH, "")).matches()) {
        throw rejectSetting(
            BASE_PATH,
            "at most 512 letters, digits or any of /_-=. without a segment of only dots");
      }
      getPartBytes();
    }
    if (!settings.getOrDefault(READ_ONLY, "false").matches("true|false")) {
      throw rejectSetting(READ_ONLY, "true or false");
    }
    getSnapshotBytesPerSecond();
    getRestoreBytesPerSecond();
  }

  /** The type is not stored: only an S3 repository has a bucket. */
  public RepositoryType getType() {
    return settings.containsKey(BUCKET) ? RepositoryType.S3 : RepositoryType.FS;
  }

  /** Returns the directory as it was given, or the URL of the bucket and key prefix. */
  public String getLocation() {
    return switch (getType()) {
      case FS -> settings.getOrDefault(LOCATION, "");
      case S3 -> "s3://" + getBucket() + "/" + getKeyPrefix();
    };
  }

  public String getBucket() {
    return settings.getOrDefault(BUCKET, "");
  }

  /** Returns the start of every object key, which is empty or ends in a slash. */
  public String getKeyPrefix() {
    return Splitter.on('/')
        .omitEmptyStrings()
        .splitToStream(settings.getOrDefault(BASE_PATH, ""))
        .map(segment -> segment + "/")
        .collect(Collectors.joining());
  }

  public String getClientName() {
    return settings.getOrDefault(CLIENT, "default");
  }

  /** Returns the part size of multipart uploads. */
  public long getPartBytes() {
    long partBytes = ByteSizes.parseBytes(settings.getOrDefault(PART_SIZE, "32mb")).orElse(0L);
    if (partBytes < MIN_PART_BYTES || partBytes > MAX_PART_BYTES) {
      throw rejectSetting(PART_SIZE, "a size from 5mb to 5gb");
    }
    return partBytes;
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
    long rate =
        ByteSizes.parseBytes(settings.getOrDefault(key, defaultValue))
            .orElseThrow(() -> rejectSetting(key, "a size such as 40mb, or 0 for no limit"));
    return rate == 0 ? Long.MAX_VALUE : rate;
  }

  private KavraException rejectSetting(String key, String expected) {
    return ErrorType.INVALID_REPOSITORY.createException(
        "setting [%s] must be %s, got [%s]", key, expected, settings.get(key));
  }
}
