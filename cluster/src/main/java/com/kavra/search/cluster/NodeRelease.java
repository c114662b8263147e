package com.kavra.search.cluster;

import static java.util.Objects.requireNonNullElse;

import com.kavra.search.model.FeatureVersion;

/**
 * The release that a node runs.
 *
 * @param maxFeatureVersion a number, because it may be of a later release than the reader's
 */
public record NodeRelease(String name, int maxFeatureVersion) {
  public static final NodeRelease LOCAL =
      new NodeRelease(
          requireNonNullElse(
              NodeRelease.class.getPackage().getImplementationVersion(),
              FeatureVersion.LATEST.getRelease()),
          FeatureVersion.LATEST.getNumber());

  public boolean supportsVersion(FeatureVersion version) {
    return maxFeatureVersion >= version.getNumber();
  }
}
