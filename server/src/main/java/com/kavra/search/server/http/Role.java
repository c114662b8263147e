package com.kavra.search.server.http;

import com.google.common.collect.ImmutableList;

/** What an API key may do. Each role includes those before it. */
public enum Role {
  /** Requests that need no API key, change nothing and reveal no data. */
  PUBLIC,
  /** Requests that change nothing. */
  SEARCH,
  /** Document writes. */
  WRITE,
  /** Changes to indices, aliases and the cluster. */
  ADMIN;

  /** The roles that an API key can have. */
  public static final ImmutableList<Role> KEY_ROLES = ImmutableList.of(SEARCH, WRITE, ADMIN);

  boolean includes(Role required) {
    return compareTo(required) >= 0;
  }
}
