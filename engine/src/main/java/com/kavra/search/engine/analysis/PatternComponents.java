package com.kavra.search.engine.analysis;

import com.google.common.base.Splitter;
import com.google.common.io.CharStreams;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.charfilter.BaseCharFilter;
import org.apache.lucene.analysis.miscellaneous.KeywordMarkerFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.jspecify.annotations.Nullable;

/** The components that take a regular expression. Lucene's own use {@code java.util.regex}. */
final class PatternComponents {
  private static final int MAX_REPLACEMENT_LENGTH = 64;
  private static final int MAX_CAPTURE_PATTERN_COUNT = 16;
  private static final String DEFAULT_PATTERN = "\\W+";
  private static final Map<String, String> INLINE_FLAGS =
      Map.of("CASE_INSENSITIVE", "(?i)", "MULTILINE", "(?m)", "DOTALL", "(?s)", "UNICODE_CASE", "");

  private PatternComponents() {}

  /** Returns a tokenizer that splits at the matches or, with {@code group}, emits that group. */
  static Supplier<Tokenizer> createTokenizer(ComponentParameters parameters) {
    AnalysisPattern pattern =
        compilePattern(parameters, parameters.getString("pattern", DEFAULT_PATTERN));
    int group = parameters.getInt("group", -1, -1, pattern.getGroupCount());
    return () -> new MatchTokenizer(pattern, group);
  }

  static UnaryOperator<Reader> createCharFilter(ComponentParameters parameters) {
    parameters.checkSupported("pattern", "flags", "replacement");
    AnalysisPattern pattern =
        compilePattern(parameters, parameters.getString("pattern", DEFAULT_PATTERN));
    String replacement = getReplacement(parameters, pattern);
    return reader -> new ReplacingReader(reader, pattern, replacement);
  }

  static UnaryOperator<TokenStream> createFilter(ComponentParameters parameters) {
    parameters.checkSupported("pattern", "flags", "replacement", "all");
    AnalysisPattern pattern =
        compilePattern(parameters, parameters.getString("pattern", DEFAULT_PATTERN));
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
            String result =
                replaceMatches(
                    term.toString(),
                    pattern,
                    replacement,
                    replacesAll,
                    ExpansionMeter.getCurrent()::checkTokenLength,
                    (_, _) -> {});
            term.setEmpty().append(result);
            return true;
          }
        };
  }

  static UnaryOperator<TokenStream> createCaptureFilter(ComponentParameters parameters) {
    parameters.checkSupported("patterns", "preserve_original");
    List<String> expressions = parameters.requireStrings("patterns");
    if (expressions.size() > MAX_CAPTURE_PATTERN_COUNT) {
      throw parameters.createError(
          "[patterns] may have at most " + MAX_CAPTURE_PATTERN_COUNT + " entries");
    }
    List<AnalysisPattern> patterns = expressions.stream().map(AnalysisPattern::new).toList();
    boolean preservesOriginal = parameters.getBoolean("preserve_original", true);
    return stream -> new CaptureFilter(stream, patterns, preservesOriginal);
  }

  /** Returns a {@code keyword_marker} filter that has a {@code keywords_pattern}. */
  static UnaryOperator<TokenStream> createKeywordMarker(ComponentParameters parameters) {
    parameters.checkSupported("keywords_pattern");
    AnalysisPattern pattern =
        new AnalysisPattern("\\A(?:" + parameters.getString("keywords_pattern", "") + ")\\z");
    return stream ->
        new KeywordMarkerFilter(stream) {
          private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

          @Override
          protected boolean isKeyword() {
            return pattern.findMatches(term.toString()).findNext();
          }
        };
  }

  private static AnalysisPattern compilePattern(ComponentParameters parameters, String pattern) {
    StringBuilder expression = new StringBuilder();
    for (String flag :
        Splitter.on('|').omitEmptyStrings().split(parameters.getString("flags", ""))) {
      if (!INLINE_FLAGS.containsKey(flag)) {
        throw parameters.createError("unsupported flag [" + flag + "]");
      }
      expression.append(INLINE_FLAGS.get(flag));
    }
    return new AnalysisPattern(expression + pattern);
  }

  /** Validates the group references now, since the matcher would fail only on a document. */
  private static String getReplacement(ComponentParameters parameters, AnalysisPattern pattern) {
    parameters.requireStrings("pattern");
    String replacement = parameters.getString("replacement", "");
    String syntax =
        "([^$\\\\]|\\\\.|\\$[0-%d](?!\\d))*".formatted(Math.min(pattern.getGroupCount(), 9));
    if (replacement.length() > MAX_REPLACEMENT_LENGTH || !replacement.matches(syntax)) {
      throw parameters.createError(
          "[replacement] may have at most %d characters, and $ must name one of the pattern's groups with one digit, got [%s]"
              .formatted(MAX_REPLACEMENT_LENGTH, replacement));
    }
    return replacement;
  }

  /**
   * Returns {@code text} with its first or all matches replaced.
   *
   * @param lengthChecker receives the length of the result before a group is copied to it, and may
   *     throw
   * @param listener receives each match, and the length of the result after its replacement
   */
  private static String replaceMatches(
      String text,
      AnalysisPattern pattern,
      String replacement,
      boolean replacesAll,
      LongConsumer lengthChecker,
      ObjIntConsumer<AnalysisPattern.Matches> listener) {
    AnalysisPattern.Matches matches = pattern.findMatches(text);
    StringBuilder result = new StringBuilder();
    int copiedEnd = 0;
    for (boolean isFound = matches.findNext();
        isFound;
        isFound = replacesAll && matches.findNext()) {
      result.append(text, /* start= */ copiedEnd, /* end= */ matches.getStart(0));
      lengthChecker.accept(result.length());
      for (int i = 0; i < replacement.length(); i++) {
        if (replacement.charAt(i) != '$') {
          result.append(replacement.charAt(replacement.charAt(i) == '\\' ? ++i : i));
          continue;
        }
        int group = replacement.charAt(++i) - '0';
        lengthChecker.accept(
            (long) result.length() + matches.getEnd(group) - matches.getStart(group));
        result.append(
            text, Math.max(0, matches.getStart(group)), Math.max(0, matches.getEnd(group)));
      }
      copiedEnd = matches.getEnd(0);
      listener.accept(matches, result.length());
    }
    return result.append(text, copiedEnd, text.length()).toString();
  }

  private static final class MatchTokenizer extends Tokenizer {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final OffsetAttribute offsets = addAttribute(OffsetAttribute.class);
    private final AnalysisPattern pattern;
    private AnalysisPattern.Matches matches;
    private final int group;
    private String text = "";
    private int previousMatchEnd;
    private boolean isExhausted;

    MatchTokenizer(AnalysisPattern pattern, int group) {
      this.pattern = pattern;
      this.matches = pattern.findMatches("");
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
        isExhausted = !matches.findNext();
        int start = previousMatchEnd;
        int end = group < 0 ? text.length() : start;
        if (!isExhausted) {
          start = group < 0 ? start : matches.getStart(group);
          end = group < 0 ? matches.getStart(0) : matches.getEnd(group);
          previousMatchEnd = matches.getEnd(0);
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
      matches = pattern.findMatches(text);
      previousMatchEnd = 0;
      isExhausted = false;
    }
  }

  private static final class ReplacingReader extends BaseCharFilter {
    private final AnalysisPattern pattern;
    private final String replacement;
    private @Nullable Reader output;

    ReplacingReader(Reader input, AnalysisPattern pattern, String replacement) {
      super(input);
      this.pattern = pattern;
      this.replacement = replacement;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      if (output == null) {
        output =
            new StringReader(
                replaceMatches(
                    CharStreams.toString(input),
                    pattern,
                    replacement,
                    /* replacesAll= */ true,
                    ExpansionMeter.getCurrent()::checkFilteredChars,
                    this::mapOffsets));
      }
      return output.read(buffer, offset, length);
    }

    /** Maps the end of a replacement to the end of its match, and any surplus to the last char. */
    private void mapOffsets(AnalysisPattern.Matches match, int outputLength) {
      int end = match.getEnd(0);
      int lastCharOffset = Math.max(match.getStart(0), end - 1);
      for (int i = end - getLastCumulativeDiff(); i < outputLength; i++) {
        addOffCorrectMap(i, lastCharOffset - i);
      }
      addOffCorrectMap(outputLength, end - outputLength);
    }
  }
}
