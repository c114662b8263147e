package com.kavra.search.engine.analysis;

import com.google.common.base.Splitter;
import com.google.common.io.CharStreams;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.kavra.search.model.codec.RegularExpressions;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.charfilter.BaseCharFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.jspecify.annotations.Nullable;

/** The components that take a regular expression. Lucene's own use {@code java.util.regex}. */
final class PatternComponents {
  private static final int MAX_REPLACEMENT_LENGTH = 64;
  private static final Map<String, String> INLINE_FLAGS =
      Map.of("CASE_INSENSITIVE", "(?i)", "MULTILINE", "(?m)", "DOTALL", "(?s)", "UNICODE_CASE", "");

  private PatternComponents() {}

  /** Returns a tokenizer that splits at the matches or, with {@code group}, emits that group. */
  static Supplier<Tokenizer> createTokenizer(ComponentParameters parameters) {
    Pattern pattern = compilePattern(parameters);
    int group = parameters.getInt("group", -1, -1, pattern.groupCount());
    return () -> new MatchTokenizer(pattern.matcher(""), group);
  }

  static UnaryOperator<Reader> createCharFilter(ComponentParameters parameters) {
    parameters.checkSupported("pattern", "flags", "replacement");
    Pattern pattern = compilePattern(parameters);
    String replacement = getReplacement(parameters, pattern);
    return reader -> new ReplacingReader(reader, pattern, replacement);
  }

  static UnaryOperator<TokenStream> createFilter(ComponentParameters parameters) {
    parameters.checkSupported("pattern", "flags", "replacement", "all");
    Pattern pattern = compilePattern(parameters);
    String replacement = getReplacement(parameters, pattern);
    boolean replacesAll = parameters.getBoolean("all", true);
    return stream ->
        new TokenFilter(stream) {
          private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

          @Override
          public boolean incrementToken() throws IOException {
            if (!input.incrementToken()) {
              return false;
            }
            Matcher matcher = pattern.matcher(term.toString());
            term.setEmpty()
                .append(
                    replacesAll
                        ? matcher.replaceAll(replacement)
                        : matcher.replaceFirst(replacement));
            return true;
          }
        };
  }

  private static Pattern compilePattern(ComponentParameters parameters) {
    StringBuilder expression = new StringBuilder();
    for (String flag :
        Splitter.on('|').omitEmptyStrings().split(parameters.getString("flags", ""))) {
      if (!INLINE_FLAGS.containsKey(flag)) {
        throw parameters.createError("unsupported flag [" + flag + "]");
      }
      expression.append(INLINE_FLAGS.get(flag));
    }
    return RegularExpressions.compile(expression + parameters.getString("pattern", "\\W+"));
  }

  /** Validates the group references now, since the matcher would fail only on a document. */
  private static String getReplacement(ComponentParameters parameters, Pattern pattern) {
    parameters.requireStrings("pattern");
    String replacement = parameters.getString("replacement", "");
    String syntax =
        "([^$\\\\]|\\\\.|\\$[0-%d](?!\\d))*".formatted(Math.min(pattern.groupCount(), 9));
    if (replacement.length() > MAX_REPLACEMENT_LENGTH || !replacement.matches(syntax)) {
      throw parameters.createError(
          "[replacement] may have at most %d characters, and $ must name one of the pattern's groups with one digit, got [%s]"
              .formatted(MAX_REPLACEMENT_LENGTH, replacement));
    }
    return replacement;
  }

  private static final class MatchTokenizer extends Tokenizer {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final OffsetAttribute offsets = addAttribute(OffsetAttribute.class);
    private final Matcher matcher;
    private final int group;
    private String text = "";
    private int previousMatchEnd;
    private boolean isExhausted;

    MatchTokenizer(Matcher matcher, int group) {
      this.matcher = matcher;
      this.group = group;
    }

    @Override
    public void reset() throws IOException {
      super.reset();
      setText(CharStreams.toString(input));
    }

    @Override
    public boolean incrementToken() {
      clearAttributes();
      while (!isExhausted) {
        isExhausted = !matcher.find();
        int start = previousMatchEnd;
        int end = group < 0 ? text.length() : start;
        if (!isExhausted) {
          start = group < 0 ? start : matcher.start(group);
          end = group < 0 ? matcher.start() : matcher.end(group);
          previousMatchEnd = matcher.end();
        }
        if (start < end) {
          term.append(text, start, end);
          offsets.setOffset(correctOffset(start), correctOffset(end));
          return true;
        }
      }
      return false;
    }

    @Override
    public void end() throws IOException {
      super.end();
      offsets.setOffset(correctOffset(text.length()), correctOffset(text.length()));
    }

    @Override
    public void close() throws IOException {
      super.close();
      setText("");
    }

    private void setText(String newText) {
      text = newText;
      matcher.reset(text);
      previousMatchEnd = 0;
      isExhausted = false;
    }
  }

  private static final class ReplacingReader extends BaseCharFilter {
    private final Pattern pattern;
    private final String replacement;
    private @Nullable Reader output;

    ReplacingReader(Reader input, Pattern pattern, String replacement) {
      super(input);
      this.pattern = pattern;
      this.replacement = replacement;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      if (output == null) {
        output = new StringReader(replaceMatches(CharStreams.toString(input)));
      }
      return output.read(buffer, offset, length);
    }

    /** Maps the end of a replacement to the end of its match, and any surplus to the last char. */
    private String replaceMatches(String text) {
      StringBuilder result = new StringBuilder();
      Matcher matcher = pattern.matcher(text);
      while (matcher.find()) {
        matcher.appendReplacement(result, replacement);
        int lastCharOffset = Math.max(matcher.start(), matcher.end() - 1);
        for (int i = matcher.end() - getLastCumulativeDiff(); i < result.length(); i++) {
          addOffCorrectMap(i, lastCharOffset - i);
        }
        addOffCorrectMap(result.length(), matcher.end() - result.length());
      }
      return matcher.appendTail(result).toString();
    }
  }
}
