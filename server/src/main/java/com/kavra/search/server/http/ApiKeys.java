package com.kavra.search.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The API keys of a node. Only SHA-256 digests are stored: keys are long and random, so a slow hash
 * would add nothing, and the timing of a digest lookup reveals nothing about a key. No message
 * quotes a credential. Immutable.
 */
public final class ApiKeys {
  private final Map<String, Caller> callersByDigest;

  /** Takes the holder of each key by its {@link #computeDigest digest}. */
  public ApiKeys(Map<String, Caller> callersByDigest) {
    this.callersByDigest = Map.copyOf(callersByDigest);
  }

  /** Reads a JSON array of objects with {@code name}, {@code role} and {@code sha256}. */
  public static ApiKeys load(Path file) throws IOException {
    JsonNode entries;
    try {
      entries = Json.MAPPER.readTree(Files.readAllBytes(file));
    } catch (JacksonException e) {
      // The parser's message quotes the input, which may be a key that was pasted by mistake.
      throw new IOException(file + " is not valid JSON");
    }
    if (!entries.isArray() || entries.isEmpty()) {
      throw new IOException(file + " must hold an array with at least one key");
    }
    Map<String, Caller> callersByDigest = new HashMap<>();
    for (int index = 0; index < entries.size(); index++) {
      String role = entries.get(index).path("role").asString("");
      String digest = entries.get(index).path("sha256").asString("").toLowerCase(Locale.ROOT);
      if (!role.matches("search|write|admin") || !digest.matches("[0-9a-f]{64}")) {
        throw new IOException(
            "entry %d of %s needs a role (search, write or admin) and a sha256 of 64 hex digits"
                .formatted(index + 1, file));
      }
      callersByDigest.put(
          digest,
          new Caller(
              entries.get(index).path("name").asString("entry " + (index + 1)),
              Role.valueOf(role.toUpperCase(Locale.ROOT))));
    }
    return new ApiKeys(callersByDigest);
  }

  /** Returns the SHA-256 of the UTF-8 bytes of {@code key}, in lower-case hexadecimal. */
  public static String computeDigest(String key) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(key.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }

  /** Returns the holder of the key in an {@code Authorization} header, or fails with 401. */
  Caller authenticate(@Nullable String authorization) {
    String key = authorization == null ? null : extractKey(authorization);
    if (key == null) {
      throw ErrorType.UNAUTHENTICATED.createException(
          "an API key is required: send it as [Authorization: ApiKey KEY], as a bearer token, or as"
              + " the password of basic authentication");
    }
    Caller caller = callersByDigest.get(computeDigest(key));
    if (caller == null) {
      throw ErrorType.UNAUTHENTICATED.createException("the API key is not valid");
    }
    return caller;
  }

  private static @Nullable String extractKey(String authorization) {
    int spaceIndex = authorization.indexOf(' ');
    String credentials = authorization.substring(spaceIndex + 1).strip();
    return switch (authorization.substring(0, Math.max(spaceIndex, 0)).toLowerCase(Locale.ROOT)) {
      case "apikey", "bearer" -> credentials;
      case "basic" -> extractPassword(credentials);
      default -> null;
    };
  }

  private static @Nullable String extractPassword(String base64) {
    try {
      String userAndPassword = new String(Base64.getDecoder().decode(base64), UTF_8);
      return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
    } catch (IllegalArgumentException e) {
      return null;
    }
  }
}
