package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.node.NodeResources;
import com.kavra.search.cluster.node.SerialExecutorFactory;
import com.kavra.search.cluster.recovery.RecoveryAdmin;
import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.snapshot.RestoreOptions;
import com.kavra.search.cluster.snapshot.SnapshotAdmin;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.transport.FencedTransport;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.RequestHandler;
import com.kavra.search.transport.Transport;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each step of the control plane that reads a clock or sends a message throws once, during each
 * kind of request.
 */
final class ControllerExceptionScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final int DOCUMENT_COUNT = 20;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Set<String> FAILING_METHODS =
      Set.of("send", "getMonotonicNanos", "getEpochMillis");
  private static final Pattern STEP_CLASS =
      Pattern.compile(
          "com\\.kavra\\.search\\.cluster\\.(controller|snapshot|recovery\\.(?!ExpulsionCheck)|search|NodeEnvironment|metadata\\.(?!Coalesced)|shard\\.(ShardClient|LeaderDirectory)).*");

  enum Operation {
    CREATE_AND_DELETE,
    PUT_MAPPING,
    UPDATE_SETTINGS,
    UPDATE_ALIASES,
    ROLL_OVER,
    MOVE,
    DRAIN,
    FETCH_STATUS,
    SNAPSHOT,
    RESTORE,
    DELETE_SNAPSHOT,
    RECOVER,
    SEARCH
  }

  private final Set<List<String>> failedSteps = new HashSet<>();
  private final List<CompletableFuture<?>> controllerReplies = new ArrayList<>();
  private SimulatedCluster cluster =
      SimulatedCluster.start(1, 4, SimulationSettings.DEFAULT, this::injectExceptions);
  private Simulator simulator = cluster.getSimulator();
  private boolean isArmed;
  private List<String> failedStep;
  private int nextNumber;

  @ParameterizedTest
  @EnumSource
  void requestIsAnsweredAndTheNextSucceeds(Operation operation) {
    cluster.createIndex(2, 2);
    do {
      failedStep = null;
      try {
        prepareOperation(operation);
        isArmed = true;
        runOperation(operation);
        isArmed = false;
        if (operation == Operation.RECOVER) {
          // The concurrent steps of a failed recovery continue, and change the next plan.
          simulator.runFor(Duration.ofSeconds(5));
        } else {
          cluster.waitUntilSettled();
          prepareOperation(operation);
        }
        assertThat(runOperation(operation)).containsOnly(200);
        assertThat(
                simulator.runUntil(
                    () -> controllerReplies.stream().allMatch(CompletableFuture::isDone),
                    REQUEST_TIMEOUT))
            .as("the controller has released its requests")
            .isTrue();
        controllerReplies.clear();
        if (operation == Operation.RECOVER) {
          assertThat(new NodeClient(cluster, cluster.getNodes().getFirst()).countDocuments(INDEX))
              .isEqualTo(DOCUMENT_COUNT);
        }
      } catch (AssertionError e) {
        throw new AssertionError("after an exception in " + failedStep, e);
      }
    } while (failedStep != null);
    assertThat(failedSteps).hasSizeGreaterThan(operation == Operation.FETCH_STATUS ? 1 : 5);
  }

  private void prepareOperation(Operation operation) {
    if (operation == Operation.RECOVER) {
      loseMajority();
    } else if (operation == Operation.RESTORE || operation == Operation.DELETE_SNAPSHOT) {
      NodeClient client = NodeClient.connectOutsideMetadataGroup(cluster);
      cluster.getNewestMap().getIndices().stream()
          .filter(index -> !index.name().equals(INDEX))
          .forEach(index -> simulator.waitFor(client.getAdmin().deleteIndices(index.name())));
      assertThat(runOperation(Operation.SNAPSHOT)).containsOnly(200);
    }
  }

  /** Replaces the cluster with one in which only the first of three nodes has restarted. */
  private void loseMajority() {
    cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT, this::injectExceptions);
    simulator = cluster.getSimulator();
    cluster.createIndex(2, 2);
    new NodeClient(cluster, cluster.getNodes().getFirst()).fillIndex(INDEX, DOCUMENT_COUNT);
    simulator.runFor(Duration.ofSeconds(1));
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().getFirst().ensureRunning();
    simulator.runFor(Duration.ofSeconds(15));
    controllerReplies.clear();
  }

  /** Runs the current plan, if there is one, as {@code kavra recover} does. */
  private static CompletableFuture<?> startRecovery(NodeClient client) {
    RecoveryAdmin recovery = client.node().getClusterNode().getRecoveryAdmin();
    return recovery
        .planRecovery()
        .thenCompose(
            plan ->
                plan.isEmpty()
                    ? CompletableFuture.completedFuture(plan)
                    : recovery.recoverGroups(plan.computeConfirmationCode()));
  }

  /** Returns the statuses of the operation's requests. */
  private List<Integer> runOperation(Operation operation) {
    NodeClient client =
        operation == Operation.RECOVER
            ? new NodeClient(cluster, cluster.getNodes().getFirst())
            : NodeClient.connectOutsideMetadataGroup(cluster);
    RepositoryInfo repository = SnapshotScenario.REPOSITORY;
    SnapshotAdmin snapshots = client.node().getClusterNode().getSnapshotAdmin();
    ClusterAdmin admin = client.getAdmin();
    String name = "name" + nextNumber++;
    List<Supplier<CompletableFuture<?>>> requests =
        switch (operation) {
          case CREATE_AND_DELETE ->
              List.of(
                  () ->
                      admin.createIndex(
                          name,
                          parseJson("{'partitions_per_generation':1}"),
                          parseJson("{}"),
                          List.of()),
                  () -> admin.deleteIndices(name));
          case PUT_MAPPING ->
              List.of(
                  () ->
                      admin.putMapping(
                          INDEX, parseJson("{'properties':{'" + name + "':{'type':'long'}}}")));
          case UPDATE_SETTINGS ->
              List.of(
                  () ->
                      admin.updateSettings(
                          INDEX, parseJson("{'max_result_window':" + nextNumber + "}")));
          case UPDATE_ALIASES ->
              List.of(
                  () ->
                      admin.updateAliases(
                          List.of(new AliasAction(AliasAction.Type.ADD, INDEX, name))));
          case ROLL_OVER -> List.of(() -> admin.rollOverIndex(INDEX));
          case MOVE ->
              List.of(() -> admin.startMove(INDEX, Scenario.PARTITION, findOtherShard(client)));
          case DRAIN ->
              List.of(
                  () -> admin.drainNodes(List.of(client.node().getName())),
                  () -> admin.cancelDrain(List.of(client.node().getName())));
          case SNAPSHOT ->
              List.of(
                  () ->
                      client.node().getClusterNode().getRepositoryAdmin().putRepository(repository),
                  () ->
                      snapshots
                          .startSnapshot(repository, name, List.of(client.getIndex(INDEX)), null)
                          .thenCompose(snapshots::awaitJob));
          case RESTORE -> {
            RestoreOptions options =
                new RestoreOptions(
                    map -> List.copyOf(map.getIndices()),
                    _ -> name,
                    false,
                    alias -> alias,
                    IndexSettings.parse(parseJson("{}")));
            yield List.of(
                () ->
                    snapshots
                        .listSnapshots(repository)
                        .thenCompose(list -> snapshots.startRestore(list.getLast(), options))
                        .thenCompose(snapshots::awaitJob));
          }
          case DELETE_SNAPSHOT ->
              List.of(
                  () ->
                      snapshots
                          .listSnapshots(repository)
                          .thenCompose(list -> snapshots.startDeletion(repository, "*", list))
                          .thenCompose(snapshots::awaitJob));
          case RECOVER -> List.of(() -> startRecovery(client));
          case SEARCH ->
              List.of(
                  () -> client.startSearch(INDEX),
                  () ->
                      client
                          .node()
                          .getClusterNode()
                          .getSearchService()
                          .getDocuments(List.of(new GetRequest(INDEX, "a"))));
          case FETCH_STATUS -> List.of(admin::fetchStatus);
        };
    List<Integer> statuses = new ArrayList<>();
    for (Supplier<CompletableFuture<?>> request : requests) {
      CompletableFuture<?> response =
          CompletableFuture.completedFuture(request)
              .thenCompose(supplier -> supplier.get().thenAccept(_ -> {}));
      assertThat(simulator.runUntil(response::isDone, REQUEST_TIMEOUT))
          .as("the request has ended")
          .isTrue();
      statuses.add(client.awaitStatus(response));
      simulator.waitUntil(() -> hasNoWork(cluster.getNewestMap()));
    }
    return statuses;
  }

  private static boolean hasNoWork(ClusterMap map) {
    return map.getMoves().isEmpty()
        && map.getSchemaChanges().isEmpty()
        && map.getNodes().stream()
            .noneMatch(
                node -> node.state() == NodeState.DRAINING && map.hostsAnyReplica(node.id()));
  }

  private ShardId findOtherShard(NodeClient client) {
    ClusterMap map = cluster.getNewestMap();
    IndexId indexId = client.getIndex(INDEX).id();
    ShardId owner = map.getRouting(indexId).findShard(Scenario.PARTITION);
    return map.getShards(indexId).stream()
        .map(ShardInfo::id)
        .filter(id -> !id.equals(owner))
        .findFirst()
        .orElseThrow();
  }

  private NodeResources injectExceptions(NodeResources resources) {
    SerialExecutorFactory executors =
        new SerialExecutorFactory() {
          @Override
          public SerialExecutor createExecutor(String name) {
            SerialExecutor executor = resources.executors().createExecutor(name);
            return name.equals("control") ? wrapExecutor(executor) : executor;
          }

          @Override
          public void shutDownExecutor(SerialExecutor executor) {
            resources.executors().shutDownExecutor(executor);
          }
        };
    return new NodeResources(
        new FencedTransport(wrapTransport(resources.transport())),
        executors,
        wrapExecutor(resources.timerExecutor()),
        resources.fileExecutor(),
        resources.scheduler(),
        resources.logFactory(),
        resources.engineFactory(),
        resources.searcher(),
        resources.processMeter(),
        resources.random());
  }

  private SerialExecutor wrapExecutor(SerialExecutor executor) {
    SerialExecutor delegate = new CatchingExecutor(executor);
    return Reflection.newProxy(
        SerialExecutor.class, (_, method, arguments) -> invokeOrThrow(delegate, method, arguments));
  }

  @SuppressWarnings("unchecked")
  private Transport wrapTransport(FencedTransport delegate) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) -> {
          String registeredName =
              method.getName().equals("register") ? ((MessageType<?, ?>) arguments[0]).name() : "";
          if (registeredName.equals("controller.request")) {
            var handler = (RequestHandler<Object, Object>) arguments[1];
            arguments[1] =
                (RequestHandler<Object, Object>)
                    (sender, request) -> {
                      CompletableFuture<Object> reply = handler.handleRequest(sender, request);
                      controllerReplies.add(reply);
                      return reply;
                    };
          }
          // The delegate has these handlers already.
          return registeredName.startsWith("fence.")
              ? null
              : invokeOrThrow(delegate, method, arguments);
        });
  }

  private Object invokeOrThrow(Object delegate, Method method, Object[] arguments)
      throws Throwable {
    if (isArmed && FAILING_METHODS.contains(method.getName())) {
      List<String> step =
          StackWalker.getInstance()
              .walk(
                  frames ->
                      frames
                          .filter(
                              frame ->
                                  frame.getClassName().startsWith("com.kavra.search.cluster")
                                      || frame
                                          .getClassName()
                                          .startsWith("com.kavra.search.replication.group"))
                          .map(frame -> frame.getClassName() + ":" + frame.getLineNumber())
                          .toList());
      if (!step.isEmpty()
          && STEP_CLASS.matcher(step.getFirst()).matches()
          && failedSteps.add(step)) {
        isArmed = false;
        failedStep = step;
        throw new CatchingExecutor.InjectedException();
      }
    }
    try {
      return method.invoke(delegate, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
