package com.kavra.search.model.search;

import com.google.common.html.HtmlEscapers;
import java.util.List;
import java.util.regex.Pattern;

/** Which fields of the hits to highlight. The request's shared options are copied to each field. */
public record Highlight(List<Field> fields) {
  private static final Pattern HTML_TAG = Pattern.compile("</?[a-zA-Z]");

  /**
   * The options of one field name or {@code *} pattern.
   *
   * @param fragmentSize the approximate length of a fragment, in characters
   * @param fragmentCount the most fragments; 0 returns each matching value whole
   * @param noMatchSize the characters to return from the start of a field without a match
   * @param requireFieldMatch whether only queries on this field are highlighted in it
   * @param escapeHtml whether the text between the tags is HTML-escaped
   * @param orderByScore whether the best fragment comes first, instead of the earliest
   */
  public record Field(
      String pattern,
      String preTag,
      String postTag,
      int fragmentSize,
      int fragmentCount,
      int noMatchSize,
      boolean requireFieldMatch,
      boolean escapeHtml,
      boolean orderByScore) {}

  /**
   * Returns whether text with these tags goes into a page, where a document's own text must stay
   * text.
   */
  public static boolean hasHtmlTags(String preTag, String postTag) {
    return HTML_TAG.matcher(preTag + postTag).find();
  }

  /** Escapes {@code text} as OpenSearch's {@code html} encoder does. */
  public static String escapeHtmlText(String text) {
    return HtmlEscapers.htmlEscaper()
        .escape(text)
        .replace("&#39;", "&#x27;")
        .replace("/", "&#x2F;");
  }
}
