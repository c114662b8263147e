package com.kavra.search.client;

import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The status and body of an HTTP response. */
public record RestResponse(int status, String body) {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  /** Returns whether {@code status} says that nothing was changed and a retry may succeed. */
  public static boolean isRetryable(int status) {
    return status == 429 || status == 503;
  }

  public boolean isSuccess() {
    return status / 100 == 2;
  }

  public JsonNode parseJson() {
    return MAPPER.readTree(body);
  }

  /** Returns the parsed body, or throws {@link ErrorResponseException} if the status is not 2xx. */
  public JsonNode requireSuccess() {
    if (!isSuccess()) {
      throw new ErrorResponseException(status, getErrorReason());
    }
    return parseJson();
  }

  /** Returns the reason in an error body, or the whole body if it has another form. */
  public String getErrorReason() {
    try {
      return parseJson().at("/error/reason").asString(body);
    } catch (JacksonException _) {
      return body;
    }
  }
}
