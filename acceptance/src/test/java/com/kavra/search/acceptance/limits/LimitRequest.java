package com.kavra.search.acceptance.limits;

/**
 * A request in which limits multiply. In {@code body}, {@code '} stands for {@code "}.
 *
 * @param subject the endpoint or the type that it covers, such as {@code query match}
 * @param context what multiplies the cost of the subject
 * @param isRepeatable whether copies of it may run at once
 */
record LimitRequest(
    String subject, String context, String method, String path, String body, boolean isRepeatable) {
  /** That of a small request, which must succeed. */
  static final String PLAIN_CONTEXT = "plain";

  LimitRequest {
    body = body.replace('\'', '"');
  }

  static LimitRequest createRead(String subject, String context, String path, String body) {
    return new LimitRequest(subject, context, "POST", path, body, /* isRepeatable= */ true);
  }

  static LimitRequest createSearch(String subject, String context, String members) {
    return createRead(subject, context, "/data/_search", "{" + members + "}");
  }

  /** Parses a method, a path and an optional body, with a space after the first two. */
  static LimitRequest parseChange(String subject, String context, String text) {
    String[] parts = text.split(" ", 3);
    return new LimitRequest(
        subject,
        context,
        parts[0],
        parts[1],
        parts.length > 2 ? parts[2] : "",
        /* isRepeatable= */ false);
  }

  /** Replaces {@code target} in the path and the body. */
  LimitRequest replaceText(String target, String replacement) {
    return new LimitRequest(
        subject,
        context,
        method,
        path.replace(target, replacement),
        body.replace(target, replacement),
        isRepeatable);
  }

  /** Adds {@code parameter}, such as {@code timeout=1s}, to the query string. */
  LimitRequest withParameter(String parameter) {
    String separator = path.contains("?") ? "&" : "?";
    return new LimitRequest(
        subject, context, method, path + separator + parameter, body, isRepeatable);
  }

  @Override
  public String toString() {
    return subject + ", " + context;
  }
}
