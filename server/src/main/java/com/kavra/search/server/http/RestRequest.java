package com.kavra.search.server.http;

import com.kavra.search.cluster.search.SearchOrigin;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.mapping.TimeValues;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.memory.MemoryAccount;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A routed and authorized request. A getter fails with a 400 that names a malformed parameter. */
public final class RestRequest {
  private static final long CONTENDED_QUEUE_DELAY_NANOS = Duration.ofMillis(4).toNanos();

  private final RequestHead head;
  private final byte[] body;
  private final Cancellation cancellation;
  private final MemoryAccount memoryAccount;
  private final Scheduler scheduler;

  /** Null unless the request is a read that is too large for an I/O thread. */
  private final @Nullable ReadOffloader offloader;

  /** Runs a task on the calling thread if the handler has left the event loop already. */
  private final Executor slowWriteExecutor;

  public RestRequest(
      RequestHead head,
      byte[] body,
      Cancellation cancellation,
      MemoryAccount memoryAccount,
      Scheduler scheduler,
      @Nullable ReadOffloader offloader,
      Executor slowWriteExecutor) {
    this.slowWriteExecutor = slowWriteExecutor;
    this.scheduler = scheduler;
    this.offloader = offloader;
    this.head = head;
    this.body = body;
    this.cancellation = cancellation;
    this.memoryAccount = memoryAccount;
  }

  /** Returns the indices in which the caller has the role of this route. */
  public IndexScope getIndexScope() {
    return head.caller().getIndexScope(head.endpoint().route().role());
  }

  /** Returns the name of the API key, or null on a node without keys. */
  public @Nullable String findKeyName() {
    return head.caller().equals(Caller.ANONYMOUS_ADMIN) ? null : head.caller().name();
  }

  public SearchOrigin getOrigin() {
    return new SearchOrigin(
        head.caller().keyDigest() == null ? null : head.caller().name(),
        head.trace().opaqueId(),
        head.trace().traceParent());
  }

  /**
   * See {@link Caller#acquireSearchPermit}. The head of a search request has acquired the permit of
   * its first search.
   */
  public void acquireSearchPermit() {
    head.caller().acquireSearchPermit();
  }

  public String getMethod() {
    return head.method();
  }

  /** Returns the value of the path variable {@code name}, which every path of the route has. */
  public String getPathVariable(String name) {
    return Objects.requireNonNull(findPathVariable(name), name);
  }

  /** Returns the value of the path variable {@code name}, or null if this path has none. */
  public @Nullable String findPathVariable(String name) {
    List<String> template = head.endpoint().template();
    for (int index = 0; index < template.size(); index++) {
      String segment = template.get(index);
      if (segment.charAt(0) == '{'
          && segment.length() == name.length() + 2
          && segment.startsWith(name, 1)) {
        return head.target().segments().get(index);
      }
    }
    return null;
  }

  /** Returns whether the URL has any parameter. */
  public boolean hasParameters() {
    return !head.target().parameters().isEmpty();
  }

  public @Nullable String findParameter(String name) {
    return head.target().parameters().get(name);
  }

  /** Returns a boolean parameter; one without a value, as in {@code ?v}, is true. */
  public boolean getBoolean(String name, boolean defaultValue) {
    String value = findParameter(name);
    if (value == null) {
      return defaultValue;
    }
    return switch (value) {
      case "", "true" -> true;
      case "false" -> false;
      default -> throw rejectParameter(name, "true or false");
    };
  }

  public @Nullable Long findLong(String name) {
    String value = findParameter(name);
    try {
      return value == null ? null : Long.valueOf(value);
    } catch (NumberFormatException e) {
      throw rejectParameter(name, "an integer");
    }
  }

  public Duration getDuration(String name, Duration defaultValue) {
    String value = findParameter(name);
    return value == null ? defaultValue : TimeValues.parse(name, value);
  }

  /** Returns the elements of a comma-separated parameter; none if it is absent. */
  public List<String> getList(String name) {
    String value = findParameter(name);
    return value == null || value.isEmpty() ? List.of() : List.of(value.split(",", -1));
  }

  /** Returns the error for a parameter whose value is not {@code expected}. */
  public RuntimeException rejectParameter(String name, String expected) {
    return ErrorType.ILLEGAL_ARGUMENT.createException(
        "parameter [%s] must be %s, got [%s]", name, expected, findParameter(name));
  }

  /** Returns the decompressed body, which the handler may keep; empty if there is none. */
  public byte[] getBody() {
    return body;
  }

  /** Returns the body, or fails if there is none. */
  public byte[] getRequiredBody() {
    if (body.length == 0) {
      throw ErrorType.PARSING.createException("request body is required");
    }
    return body;
  }

  /** Returns the account for what the request expands to. The server closes it. */
  public MemoryAccount getMemoryAccount() {
    return memoryAccount;
  }

  /**
   * Starts a part of a read whose CPU time depends on the request. A callback must use this,
   * because it may run on an I/O thread.
   */
  public <T> CompletableFuture<T> startPart(Supplier<CompletableFuture<T>> starter) {
    return offloader == null || offloader.isInStep()
        ? starter.get()
        : offloader.submitStep(starter).thenCompose(Function.identity());
  }

  /** Applies {@code step} to the result of {@code input}, as a {@linkplain #startPart part}. */
  public <T, R> CompletableFuture<R> applyInPart(CompletableFuture<T> input, Function<T, R> step) {
    return input.thenCompose(
        value -> startPart(() -> CompletableFuture.completedFuture(step.apply(value))));
  }

  /** Starts a write whose validation could stall an event loop, whatever the size of its body. */
  public <T> CompletableFuture<T> startSlowWrite(Supplier<CompletableFuture<T>> starter) {
    return CompletableFuture.supplyAsync(starter, slowWriteExecutor)
        .thenCompose(Function.identity());
  }

  /** Returns whether concurrent parts of this request would delay the searches of other clients. */
  public boolean areWorkersContended() {
    return scheduler.estimateQueueDelayNanos() > CONTENDED_QUEUE_DELAY_NANOS;
  }

  public boolean isDisconnected() {
    return cancellation.isDisconnected();
  }

  /** Cancels {@code future} if the client disconnects before it has the response. */
  public <F extends Future<?>> F cancelOnDisconnect(F future) {
    cancellation.add(future);
    return future;
  }
}
