package com.kavra.search.server.http;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.cluster.IndexScope;
import java.util.Map;

/**
 * Who sent a request.
 *
 * @param name the name of the API key
 * @param scopesByRole empty unless the key is limited to indices
 */
public record Caller(String name, Role role, Map<Role, IndexScope> scopesByRole) {
  /** Every caller of a node without API keys. */
  static final Caller ANONYMOUS_ADMIN = new Caller("anonymous", Role.ADMIN);

  /** Every caller of a public route. */
  public static final Caller UNAUTHENTICATED = new Caller("anonymous", Role.PUBLIC);

  public Caller(String name, Role role) {
    this(name, role, Map.of());
  }

  boolean isLimited() {
    return !scopesByRole.isEmpty();
  }

  /** Returns the indices in which this caller has {@code requiredRole}, which its role includes. */
  IndexScope getIndexScope(Role requiredRole) {
    return isLimited() ? requireNonNull(scopesByRole.get(requiredRole)) : IndexScope.ALL;
  }
}
