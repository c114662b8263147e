package com.kavra.search.replication.simulated;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.ErrorCodec;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.OneWayHandler;
import com.kavra.search.transport.OneWayMessageType;
import com.kavra.search.transport.RequestHandler;
import com.kavra.search.transport.Transport;
import com.kavra.search.transport.TransportException;
import com.kavra.search.transport.TransportException.Reason;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One process's {@link Transport} on a {@link SimulatedNetwork}. Remote messages are encoded. */
final class SimulatedTransport implements Transport {
  /** A remote request, as its sender sees it. */
  private record Call<R>(
      SimulatedTransport sender, MessageType<?, R> type, CompletableFuture<R> response) {}

  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final NodeId localNode;
  private final String host;
  private final Map<NodeId, String> hostsByNode = new HashMap<>();
  private final Map<String, Object> handlersByTypeName = new HashMap<>();
  private final Set<Call<?>> unansweredCalls = new LinkedHashSet<>();

  SimulatedTransport(SimulatedNetwork network, SimulatedProcess process, NodeId node, String host) {
    this.network = network;
    this.process = process;
    this.localNode = node;
    this.host = host;
  }

  @Override
  public NodeId getLocalNodeId() {
    return localNode;
  }

  @Override
  public <Q, R> CompletableFuture<R> send(
      NodeId node, MessageType<Q, R> type, Q request, Duration timeout) {
    if (!node.equals(localNode)) {
      return sendRemotely(hostsByNode.get(node), node, type, request, timeout);
    }
    CompletableFuture<R> response = createResponse(type, timeout);
    callHandler(localNode, type, request, response::complete, response::completeExceptionally);
    return response;
  }

  @Override
  public <Q, R> CompletableFuture<R> sendToAddress(
      InetSocketAddress address, MessageType<Q, R> type, Q request, Duration timeout) {
    return sendRemotely(address.getHostString(), null, type, request, timeout);
  }

  @Override
  public <Q> void sendOneWay(NodeId node, OneWayMessageType<Q> type, Q message) {
    if (node.equals(localNode)) {
      callOneWayHandler(localNode, type, message);
      return;
    }
    String targetHost = hostsByNode.get(node);
    if (targetHost == null) {
      return;
    }
    byte[] bytes = type.codec().encode(message);
    network.transmitMessage(
        new SimulatedNetwork.Message(type.name(), host, targetHost, message),
        () -> {
          SimulatedTransport target = network.findTransport(targetHost);
          if (target != null && target.localNode.equals(node)) {
            target.runInProcess(
                () -> {
                  target.hostsByNode.put(localNode, host);
                  target.callOneWayHandler(localNode, type, type.codec().decode(bytes));
                });
          }
        });
  }

  @Override
  public <Q, R> void register(MessageType<Q, R> type, RequestHandler<Q, R> handler) {
    putHandler(type.name(), handler);
  }

  @Override
  public <Q> void registerOneWay(OneWayMessageType<Q> type, OneWayHandler<Q> handler) {
    putHandler(type.name(), handler);
  }

  @Override
  public void setAddress(NodeId node, InetSocketAddress address) {
    hostsByNode.put(node, address.getHostString());
  }

  @Override
  public void removeAddress(NodeId node) {
    hostsByNode.remove(node);
  }

  /** Tells the senders of the requests that this crashed process had received. */
  void resetConnections() {
    unansweredCalls.forEach(call -> returnFailure(call, Reason.CONNECTION_LOST));
    unansweredCalls.clear();
  }

  private <Q, R> CompletableFuture<R> sendRemotely(
      String targetHost, NodeId node, MessageType<Q, R> type, Q request, Duration timeout) {
    SimulatedTransport listener = targetHost == null ? null : network.findTransport(targetHost);
    if (listener == null || (node != null && !node.equals(listener.localNode))) {
      CompletableFuture<R> refusal = new CompletableFuture<>();
      process.scheduleTask(
          100_000, () -> refusal.completeExceptionally(createFailure(type, Reason.UNREACHABLE)));
      return refusal;
    }
    byte[] bytes;
    try {
      bytes = type.requestCodec().encode(request);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
    var message = new SimulatedNetwork.Message(type.name(), host, targetHost, request);
    if (network.isQueueFull(message)) {
      return CompletableFuture.failedFuture(createFailure(type, Reason.QUEUE_FULL));
    }
    Call<R> call = new Call<>(this, type, createResponse(type, timeout));
    network.transmitMessage(
        message,
        () -> {
          SimulatedTransport target = network.findTransport(targetHost);
          if (target == null || !target.localNode.equals(listener.localNode)) {
            listener.returnFailure(call, Reason.CONNECTION_LOST);
          } else {
            target.unansweredCalls.add(call);
            target.runInProcess(() -> target.answerCall(call, type, bytes));
          }
        });
    return call.response;
  }

  private <Q, R> void answerCall(Call<R> call, MessageType<Q, R> type, byte[] requestBytes) {
    hostsByNode.put(call.sender.localNode, call.sender.host);
    callHandler(
        call.sender.localNode,
        type,
        type.requestCodec().decode(requestBytes),
        value -> {
          byte[] bytes = type.responseCodec().encode(value);
          unansweredCalls.remove(call);
          returnToSender(call, () -> call.response.complete(type.responseCodec().decode(bytes)));
        },
        failure -> {
          RuntimeException remoteFailure =
              failure instanceof KavraException known
                  ? ErrorCodec.INSTANCE.decode(ErrorCodec.INSTANCE.encode(known))
                  : failure;
          unansweredCalls.remove(call);
          returnToSender(call, () -> call.response.completeExceptionally(remoteFailure));
        });
  }

  private <Q, R> void callHandler(
      NodeId sender,
      MessageType<Q, R> type,
      Q request,
      Consumer<R> onValue,
      Consumer<RuntimeException> onFailure) {
    @SuppressWarnings("unchecked") // A type's name determines its type arguments.
    RequestHandler<Q, R> handler = (RequestHandler<Q, R>) handlersByTypeName.get(type.name());
    if (handler == null) {
      onFailure.accept(createFailure(type, Reason.UNREACHABLE));
      return;
    }
    CompletableFuture.completedFuture(request)
        .thenCompose(value -> handler.handleRequest(sender, value))
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                onValue.accept(value);
              } else if (KavraException.unwrap(failure) instanceof KavraException known) {
                onFailure.accept(known);
              } else {
                String message = type.name() + ": " + KavraException.unwrap(failure);
                onFailure.accept(new TransportException(Reason.HANDLER_FAILED, message));
              }
            })
        .whenComplete((_, failure) -> rethrowIfBug(failure));
  }

  /** A future would hide these from the test. */
  private void rethrowIfBug(Throwable wrapped) {
    Throwable failure = wrapped == null ? null : KavraException.unwrap(wrapped);
    if (failure instanceof Error
        || failure instanceof NullPointerException
        || failure instanceof ClassCastException
        || failure instanceof IndexOutOfBoundsException) {
      process.scheduleTask(
          0,
          () -> {
            throw new AssertionError("a handler on " + host + " has a bug", failure);
          });
    }
  }

  private <Q> void callOneWayHandler(NodeId sender, OneWayMessageType<Q> type, Q message) {
    @SuppressWarnings("unchecked") // A type's name determines its type argument.
    OneWayHandler<Q> handler = (OneWayHandler<Q>) handlersByTypeName.get(type.name());
    if (handler != null) {
      handler.handleMessage(sender, message);
    }
  }

  private void returnFailure(Call<?> call, Reason reason) {
    returnToSender(
        call, () -> call.response.completeExceptionally(createFailure(call.type, reason)));
  }

  private void returnToSender(Call<?> call, Runnable completion) {
    network.transmitOnce(host, call.sender.host, () -> call.sender.runInProcess(completion));
  }

  private void runInProcess(Runnable task) {
    process.runOrSchedule(task);
  }

  private <R> CompletableFuture<R> createResponse(MessageType<?, R> type, Duration timeout) {
    CompletableFuture<R> response = new CompletableFuture<>();
    Simulator.Event timer =
        process.scheduleTask(
            timeout.toNanos(),
            () -> response.completeExceptionally(createFailure(type, Reason.TIMEOUT)));
    response.whenComplete((_, _) -> timer.cancel());
    return response;
  }

  private void putHandler(String typeName, Object handler) {
    if (handlersByTypeName.putIfAbsent(typeName, handler) != null) {
      throw new IllegalStateException("message type " + typeName + " already has a handler");
    }
  }

  private static TransportException createFailure(MessageType<?, ?> type, Reason reason) {
    return new TransportException(reason, type.name() + ": " + reason);
  }
}
