package com.kavra.search.engine.analysis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.apache.lucene.util.BytesRef;

/** One analyzer of an index. Thread-safe. */
public final class TextAnalyzer {
  /** The positions that are skipped between two values of an array. */
  public static final int POSITION_GAP = 100;

  /** Analyzers here treat every field alike, so the name that Lucene asks for is arbitrary. */
  private static final String FIELD_NAME = "text";

  private final Analyzer analyzer;
  private final boolean isPlainStandard;

  TextAnalyzer(Analyzer analyzer, boolean isPlainStandard) {
    this.analyzer = analyzer;
    this.isPlainStandard = isPlainStandard;
  }

  /**
   * Passes the tokens of {@code text} to {@code sink}.
   *
   * @return the positions that removed tokens occupied after the last token
   */
  public int analyze(String text, TokenSink sink) {
    if (isPlainStandard && AsciiStandardAnalyzer.tryAnalyze(text, sink)) {
      return 0;
    }
    try (TokenStream stream = analyzer.tokenStream(FIELD_NAME, text)) {
      TermToBytesRefAttribute term = stream.getAttribute(TermToBytesRefAttribute.class);
      PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        BytesRef bytes = term.getBytesRef();
        sink.addToken(bytes.bytes, bytes.offset, bytes.length, increment.getPositionIncrement());
      }
      stream.end();
      return increment.getPositionIncrement();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the tokens of the values of one field, with the offsets of values joined by a char. */
  public List<Token> listTokens(List<String> values) {
    List<Token> tokens = new ArrayList<>();
    int position = -1;
    int baseOffset = 0;
    for (String value : values) {
      try (TokenStream stream = analyzer.tokenStream(FIELD_NAME, value)) {
        CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
        OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
        TypeAttribute type = stream.addAttribute(TypeAttribute.class);
        PositionIncrementAttribute increment =
            stream.addAttribute(PositionIncrementAttribute.class);
        PositionLengthAttribute span = stream.addAttribute(PositionLengthAttribute.class);
        stream.reset();
        while (stream.incrementToken()) {
          position += increment.getPositionIncrement();
          tokens.add(
              new Token(
                  term.toString(),
                  baseOffset + offsets.startOffset(),
                  baseOffset + offsets.endOffset(),
                  type.type(),
                  position,
                  span.getPositionLength()));
        }
        stream.end();
        position += increment.getPositionIncrement() + POSITION_GAP;
        baseOffset += value.length() + 1;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return tokens;
  }

  /** Returns the Lucene analyzer that defines this one. */
  public Analyzer getLuceneAnalyzer() {
    return analyzer;
  }
}
