package com.kavra.search.model.cluster;

import com.google.common.collect.ImmutableList;
import com.kavra.search.model.ErrorType;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Where a repository is stored, and the settings that say so. */
public enum RepositoryType {
  FS(RepositoryInfo.LOCATION),
  S3(
      RepositoryInfo.BUCKET,
      RepositoryInfo.BASE_PATH,
      RepositoryInfo.CLIENT,
      RepositoryInfo.PART_SIZE);

  /** The first is required. */
  private final ImmutableList<String> keys;

  /** {@code compress} is accepted and has no effect: in OpenSearch it covers only metadata. */
  RepositoryType(String... locationKeys) {
    keys =
        ImmutableList.<String>builder()
            .add(locationKeys)
            .add(
                RepositoryInfo.READ_ONLY,
                RepositoryInfo.SNAPSHOT_RATE,
                RepositoryInfo.RESTORE_RATE,
                "compress")
            .build();
  }

  public static RepositoryType parseName(String name) {
    return Stream.of(values())
        .filter(type -> type.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                ErrorType.INVALID_REPOSITORY.createException(
                    "repository [type] must be fs or s3, got [%s]", name));
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Throws a 400 that names an unknown or missing setting. It quotes no value. */
  public void checkKeys(Map<String, String> settings) {
    for (String key : settings.keySet()) {
      if (!keys.contains(key)) {
        throw ErrorType.INVALID_REPOSITORY.createException(
            "unknown repository setting [%s]; the known settings are %s%s",
            key,
            keys,
            this == S3
                ? ". The endpoint, region and credentials are node settings: s3.client.*"
                : "");
      }
    }
    if (settings.getOrDefault(keys.getFirst(), "").isEmpty()) {
      throw ErrorType.INVALID_REPOSITORY.createException(
          "setting [%s] is required", keys.getFirst());
    }
  }
}
