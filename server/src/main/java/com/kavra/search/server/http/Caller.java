package com.kavra.search.server.http;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.cluster.IndexScope;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Who sent a request.
 *
 * @param name the name of the API key
 * @param scopesByRole empty unless the key is limited to indices
 * @param keyDigest identifies the key in {@link ApiKeys}; null without one
 */
public record Caller(
    String name, Role role, Map<Role, IndexScope> scopesByRole, @Nullable String keyDigest) {
  /** Every caller of a node without API keys. */
  static final Caller ANONYMOUS_ADMIN = new Caller("anonymous", Role.ADMIN);

  /** Every caller of a public route. */
  public static final Caller UNAUTHENTICATED = new Caller("anonymous", Role.PUBLIC);

  public Caller(String name, Role role) {
    this(name, role, Map.of());
  }

  public Caller(String name, Role role, Map<Role, IndexScope> scopesByRole) {
    this(name, role, scopesByRole, null);
  }

  Caller withKeyDigest(String digest) {
    return new Caller(name, role, scopesByRole, digest);
  }

  boolean isLimited() {
    return !scopesByRole.isEmpty();
  }

  /** Returns the indices in which this caller has {@code requiredRole}, which its role includes. */
  IndexScope getIndexScope(Role requiredRole) {
    return isLimited() ? requireNonNull(scopesByRole.get(requiredRole)) : IndexScope.ALL;
  }
}
