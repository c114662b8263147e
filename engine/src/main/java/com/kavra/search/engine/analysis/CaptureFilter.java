package com.kavra.search.engine.analysis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;

/**
 * {@code pattern_capture}: emits, at the position of each token, the groups that some patterns
 * capture in it.
 */
final class CaptureFilter extends TokenFilter {

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final PositionIncrementAttribute increment =
      addAttribute(PositionIncrementAttribute.class);
  private final List<AnalysisPattern> patterns;
  private final boolean preservesOriginal;

  /** The patterns that have a further capture in the current token. */
  private final List<Cursor> cursors = new ArrayList<>();

  private String text = "";
  private @Nullable State state;

  /** Stands on a group of a match. */
  private final class Cursor {
    private final AnalysisPattern.Matches matches;
    private final int groupCount;
    private int group;

    Cursor(AnalysisPattern pattern) {
      matches = pattern.findMatches(text);
      groupCount = pattern.getGroupCount();
      group = groupCount;
    }

    /**
     * Moves to the next group that is neither empty nor a preserved original, and returns whether
     * there is one.
     */
    boolean moveToNext() {
      while (groupCount > 0 && (group < groupCount || matches.findNext())) {
        group = group % groupCount + 1;
        int length = matches.getEnd(group) - getStart();
        if (length > 0 && !(preservesOriginal && length == text.length())) {
          return true;
        }
      }
      return false;
    }

    int getStart() {
      return matches.getStart(group);
    }
  }

  CaptureFilter(TokenStream input, List<AnalysisPattern> patterns, boolean preservesOriginal) {
    super(input);
    this.patterns = patterns;
    this.preservesOriginal = preservesOriginal;
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!cursors.isEmpty()) {
      restoreState(state);
      increment.setPositionIncrement(0);
      emitNextCapture();
      return true;
    }
    if (!input.incrementToken()) {
      return false;
    }
    text = term.toString();
    for (AnalysisPattern pattern : patterns) {
      Cursor cursor = new Cursor(pattern);
      if (cursor.moveToNext()) {
        cursors.add(cursor);
      }
    }
    if (cursors.isEmpty()) {
      return true;
    }
    // Without the term, which each capture would copy.
    term.setEmpty();
    state = captureState();
    if (preservesOriginal) {
      term.append(text);
    } else {
      emitNextCapture();
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    super.close();
    cursors.clear();
    text = "";
    state = null;
  }

  private void emitNextCapture() {
    Cursor first = Collections.min(cursors, Comparator.comparingInt(Cursor::getStart));
    term.setEmpty().append(text, first.getStart(), first.matches.getEnd(first.group));
    if (!first.moveToNext()) {
      cursors.remove(first);
    }
  }
}
