package com.kavra.search.acceptance.faults.workload;

/** The {@code max_voters} with which a workload changes {@code number_of_replicas}. */
public enum VoterLimit {
  /** Further copies are search replicas. */
  THREE(",\"max_voters\":3"),

  /** The setting is absent, so every copy votes. */
  DEFAULT("");

  private final String jsonSuffix;

  VoterLimit(String jsonSuffix) {
    this.jsonSuffix = jsonSuffix;
  }

  String createSettings(int replicaCount) {
    return "{\"number_of_replicas\":%d%s}".formatted(replicaCount, jsonSuffix);
  }
}
