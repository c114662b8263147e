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
            ExpansionMeter meter = ExpansionMeter.getCurrent();
            Matcher matcher = pattern.matcher(new MeteredText(term.toString(), pattern));
            StringBuilder result = new StringBuilder();
            for (boolean isFound = matcher.find();
                isFound;
                isFound = replacesAll && matcher.find()) {
              meter.checkTokenLength(result.length() + countCopiedChars(matcher, replacement));
              matcher.appendReplacement(result, replacement);
            }
            term.setEmpty().append(matcher.appendTail(result));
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

  /** Returns the total length of the groups that {@code replacement} refers to. */
  private static long countCopiedChars(Matcher matcher, String replacement) {
    long charCount = 0;
    for (int i = 0; i < replacement.length(); i++) {
      if (replacement.charAt(i) == '\\') {
        i++;
      } else if (replacement.charAt(i) == '$') {
        int group = replacement.charAt(i + 1) - '0';
        charCount += matcher.end(group) - matcher.start(group);
      }
    }
    return charCount;
  }

  /** Counts what a matcher reads. Finding all matches can take time quadratic in the text. */
  private static final class MeteredText implements CharSequence {
    private static final int INSTRUCTIONS_PER_CHAR = 100;

    private final ExpansionMeter meter = ExpansionMeter.getCurrent();
    private final String text;
    private final int weight;

    MeteredText(String text, Pattern pattern) {
      this.text = text;
      this.weight = 1 + pattern.programSize() / INSTRUCTIONS_PER_CHAR;
    }

    @Override
    public char charAt(int index) {
      meter.addIntermediateChars(weight);
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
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
      matcher.reset(new MeteredText(text, matcher.pattern()));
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
      Matcher matcher = pattern.matcher(new MeteredText(text, pattern));
      ExpansionMeter meter = ExpansionMeter.getCurrent();
      while (matcher.find()) {
        meter.checkFilteredChars(result.length() + countCopiedChars(matcher, replacement));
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
