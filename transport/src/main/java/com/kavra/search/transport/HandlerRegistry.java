package com.kavra.search.transport;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.transport.TransportException.Reason;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's message handlers by type id. Thread-safe. */
final class HandlerRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandlerRegistry.class);

  /** The handler of a request type. */
  record RequestEntry<Q, R>(MessageType<Q, R> type, RequestHandler<Q, R> handler) {
    CompletableFuture<R> handleRequest(NodeId sender, Q request) {
      try {
        return handler.handleRequest(sender, request);
      } catch (RuntimeException e) {
        return CompletableFuture.failedFuture(e);
      }
    }

    /** Returns what the sender sees of a handler's failure. */
    RuntimeException translateFailure(Throwable failure) {
      Throwable cause = KavraException.unwrap(failure);
      if (cause instanceof KavraException known) {
        return known;
      }
      // A handler's own TransportException must not pass through: it could say "not delivered".
      LOGGER.debug("The handler of {} failed", type.name(), cause);
      return new TransportException(
          Reason.HANDLER_FAILED, "the handler of %s failed: %s".formatted(type.name(), cause));
    }
  }

  /** The handler of a one-way type. */
  record OneWayEntry<Q>(OneWayMessageType<Q> type, OneWayHandler<Q> handler) {
    void handleMessage(NodeId sender, Q message) {
      try {
        handler.handleMessage(sender, message);
      } catch (RuntimeException e) {
        LOGGER.warn("The handler of {} failed", type.name(), e);
      }
    }
  }

  private final Map<Integer, RequestEntry<?, ?>> requestEntries = new ConcurrentHashMap<>();
  private final Map<Integer, OneWayEntry<?>> oneWayEntries = new ConcurrentHashMap<>();

  <Q, R> void register(MessageType<Q, R> type, RequestHandler<Q, R> handler) {
    putEntry(requestEntries, type.name(), new RequestEntry<>(type, handler));
  }

  <Q> void registerOneWay(OneWayMessageType<Q> type, OneWayHandler<Q> handler) {
    putEntry(oneWayEntries, type.name(), new OneWayEntry<>(type, handler));
  }

  @SuppressWarnings("unchecked") // A type's name determines its type arguments.
  <Q, R> @Nullable RequestEntry<Q, R> findRequestEntry(int typeId) {
    return (RequestEntry<Q, R>) requestEntries.get(typeId);
  }

  @SuppressWarnings("unchecked") // A type's name determines its type argument.
  <Q> @Nullable OneWayEntry<Q> findOneWayEntry(int typeId) {
    return (OneWayEntry<Q>) oneWayEntries.get(typeId);
  }

  /** Returns null for a type without a handler. */
  @Nullable Lane findLane(int typeId) {
    RequestEntry<?, ?> request = requestEntries.get(typeId);
    if (request != null) {
      return request.type().lane();
    }
    OneWayEntry<?> oneWay = oneWayEntries.get(typeId);
    return oneWay == null ? null : oneWay.type().lane();
  }

  private static <E> void putEntry(Map<Integer, E> entries, String typeName, E entry) {
    if (entries.putIfAbsent(Frames.getTypeId(typeName), entry) != null) {
      throw new IllegalStateException(
          "message type %s, or one with the same hash, already has a handler".formatted(typeName));
    }
  }
}
