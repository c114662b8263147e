package com.kavra.search.cluster.snapshot;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.snapshot.repository.Repository;
import com.kavra.search.cluster.snapshot.repository.RepositoryFactory;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.RepositoryType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Registers and checks repositories, on any node. Thread-safe. */
public final class RepositoryAdmin {
  private static final Pattern NAME_SYNTAX = Pattern.compile("[A-Za-z0-9][\\w.-]{0,199}");

  private final SnapshotContext context;
  private final ClusterAdmin admin;

  /** Registers the message handler. */
  public RepositoryAdmin(SnapshotContext context, ClusterAdmin admin) {
    this.context = context;
    this.admin = admin;
    context.registerHandler(
        SnapshotMessages.CHECK_PROBE,
        probe ->
            context
                .runOnRepository(
                    probe.repository(), repository -> repository.checkProbe(probe.token()))
                .thenApply(_ -> true));
  }

  private RepositoryAdmin(RepositoryAdmin parent, Duration timeout) {
    context = parent.context;
    admin = parent.admin.withTimeout(timeout);
  }

  /** Returns a view that reaches the controller through {@link ClusterAdmin#withTimeout}. */
  public RepositoryAdmin withTimeout(Duration timeout) {
    return new RepositoryAdmin(this, timeout);
  }

  /** Registers {@code info} if it passes {@link #verifyRepository}. */
  public CompletableFuture<Void> putRepository(RepositoryInfo info) {
    if (!NAME_SYNTAX.matcher(info.name()).matches()) {
      throw ErrorType.INVALID_REPOSITORY.createException(
          "a repository name must match %s, got [%s]", NAME_SYNTAX, info.name());
    }
    info.validateSettings();
    return context
        .mapSource()
        .confirmLatestMap()
        .thenCompose(_ -> verifyRepository(info))
        .thenCompose(_ -> admin.putRepository(info));
  }

  public CompletableFuture<Void> deleteRepository(String name) {
    return admin.deleteRepository(name);
  }

  /** Checks that every reachable node sees a file that this one writes, and returns those nodes. */
  public CompletableFuture<List<NodeInfo>> verifyRepository(RepositoryInfo info) {
    return context
        .getExecutor()
        .submit(
            () ->
                createUnlessRegistered(info)
                    .thenCompose(_ -> new RepositoryProbe(context, info).checkEveryNode()))
        .exceptionally(
            failure -> {
              KavraException error = KavraException.from(failure);
              throw error.getType() != ErrorType.SNAPSHOT_FAILED
                  ? error
                  : ErrorType.INVALID_REPOSITORY.createException(
                      "location [%s] is not a %s that every node shares: %s",
                      info.getLocation(),
                      info.isReadOnly() ? "repository" : "writable repository",
                      error.getMessage());
            });
  }

  /**
   * A registered location that is missing is an unmounted file system, and a repository in its
   * place would be private to this node.
   */
  private CompletableFuture<Void> createUnlessRegistered(RepositoryInfo info) {
    RepositoryFactory factory = context.repositories();
    boolean isRegistered =
        context.getMap().getRepositories().stream()
            .map(factory::normalizeLocation)
            .anyMatch(factory.normalizeLocation(info)::equals);
    return info.isReadOnly() || (isRegistered && info.getType() == RepositoryType.FS)
        ? CompletableFuture.completedFuture(null)
        : context.runOnRepository(info, Repository::createRepository);
  }
}
