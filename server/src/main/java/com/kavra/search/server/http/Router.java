package com.kavra.search.server.http;

import com.kavra.search.model.ErrorType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps methods and paths to handlers. All routes are registered before the server starts. */
public final class Router {
  /**
   * A handler at one path template, whose segments name the path variables.
   *
   * @param isScoped see {@link #registerScoped}
   */
  public record Endpoint(
      Route route, List<String> template, RestHandler handler, boolean isScoped) {}

  private static final class Node {
    final Map<String, Node> literalChildren = new HashMap<>();
    final Map<String, Endpoint> endpointsByMethod = new TreeMap<>();
    @Nullable Node variableChild;

    Node getOrAddChild(String segment) {
      if (!segment.startsWith("{")) {
        return literalChildren.computeIfAbsent(segment, _ -> new Node());
      }
      if (variableChild == null) {
        variableChild = new Node();
      }
      return variableChild;
    }

    Stream<Endpoint> listEndpoints() {
      Stream<Node> children =
          Stream.concat(literalChildren.values().stream(), Stream.ofNullable(variableChild));
      return Stream.concat(
          endpointsByMethod.values().stream(), children.flatMap(Node::listEndpoints));
    }
  }

  private final Node root = new Node();
  private final List<String> publicPaths = new ArrayList<>();

  /** Serves {@code route} with {@code handler}, but not to API keys that are limited to indices. */
  public void register(Route route, RestHandler handler) {
    addEndpoints(route, handler, /* isScoped= */ false);
  }

  /**
   * Serves {@code route} to those keys too. {@code handler} must neither change nor reveal anything
   * outside {@link RestRequest#getIndexScope}.
   */
  public void registerScoped(Route route, RestHandler handler) {
    addEndpoints(route, handler, /* isScoped= */ true);
  }

  private void addEndpoints(Route route, RestHandler handler, boolean isScoped) {
    if (route.role() == Role.PUBLIC) {
      publicPaths.addAll(route.paths());
    }
    for (String path : route.paths()) {
      List<String> template = RequestTarget.parse(path).segments();
      Node node = root;
      for (String segment : template) {
        node = node.getOrAddChild(segment);
      }
      for (String method : route.methods()) {
        if (node.endpointsByMethod.put(method, new Endpoint(route, template, handler, isScoped))
            != null) {
          throw new IllegalStateException("route " + method + " " + path + " is registered twice");
        }
      }
    }
  }

  Stream<Route> listRoutes() {
    return root.listEndpoints().map(Endpoint::route).distinct();
  }

  /** Returns whether {@code uri} has exactly the path of a {@link Role#PUBLIC} route. */
  boolean isPublic(String uri) {
    int queryIndex = uri.indexOf('?');
    return publicPaths.contains(queryIndex < 0 ? uri : uri.substring(0, queryIndex));
  }

  /** Returns the endpoint for a request, or fails with 400 or 405. */
  public Endpoint resolve(String method, RequestTarget target) {
    Node node = findNode(root, target.segments(), 0);
    if (node == null) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "no handler found for uri [%s] and method [%s]%s",
          target.path(),
          method,
          target.path().startsWith("/_")
              ? ": the endpoint is not supported, and no index name starts with _"
              : "");
    }
    Endpoint endpoint = node.endpointsByMethod.get(method);
    if (endpoint == null) {
      throw ErrorType.METHOD_NOT_ALLOWED.createException(
          "Incorrect HTTP method for uri [%s] and method [%s], allowed: %s",
          target.path(), method, node.endpointsByMethod.keySet());
    }
    return endpoint;
  }

  private static @Nullable Node findNode(Node node, List<String> segments, int segmentIndex) {
    if (segmentIndex == segments.size()) {
      return node.endpointsByMethod.isEmpty() ? null : node;
    }
    String segment = segments.get(segmentIndex);
    Node literal = node.literalChildren.get(segment);
    Node found = literal == null ? null : findNode(literal, segments, segmentIndex + 1);
    return found != null
            || node.variableChild == null
            || segment.isEmpty()
            || (segmentIndex == 0 && isEndpointName(segment))
        ? found
        : findNode(node.variableChild, segments, segmentIndex + 1);
  }

  /**
   * No index or alias starts with an underscore, so such a first segment is no index expression.
   */
  private static boolean isEndpointName(String segment) {
    return segment.startsWith("_")
        && !segment.equals("_all")
        && !segment.contains(",")
        && !segment.contains("*");
  }
}
