package com.kavra.search.server.http;

/**
 * Who sent a request.
 *
 * @param name the name of the API key
 */
public record Caller(String name, Role role) {
  /** Every caller of a node without API keys. */
  static final Caller ANONYMOUS_ADMIN = new Caller("anonymous", Role.ADMIN);

  /** Every caller of a public route. */
  public static final Caller UNAUTHENTICATED = new Caller("anonymous", Role.PUBLIC);
}
