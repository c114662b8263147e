package com.kavra.search.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.ErrorType;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The API keys of a node. Only SHA-256 digests are stored: keys are long and random, so a slow hash
 * would add nothing, and the timing of a digest lookup reveals nothing about a key. No message
 * quotes a credential. Thread-safe.
 */
public final class ApiKeys {
  private volatile Map<String, Caller> callersByDigest;

  /** Takes the holder of each key by its {@link #computeDigest digest}. */
  public ApiKeys(Map<String, Caller> callersByDigest) {
    this.callersByDigest = Map.copyOf(callersByDigest);
  }

  /** Reads {@code api-keys.json}. */
  public static ApiKeys load(Path file) throws IOException {
    return new ApiKeys(ApiKeyFile.readCallers(file));
  }

  /** Replaces the keys with those of {@code file}, or throws and keeps them. */
  public void reloadKeys(Path file) throws IOException {
    callersByDigest = Map.copyOf(ApiKeyFile.readCallers(file));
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
    return getCaller(computeDigest(key));
  }

  /** Returns the current holder of the key with {@code digest}, or fails with 401. */
  Caller getCaller(String digest) {
    Caller caller = callersByDigest.get(digest);
    if (caller == null) {
      throw ErrorType.UNAUTHENTICATED.createException("the API key is not valid");
    }
    return caller.withKeyDigest(digest);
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
