package com.kavra.search.cli.importer;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Recognizes common column names, which identify the header of a table that has only text. */
final class ColumnNames {
  private static final Set<String> COMMON_WORDS =
      Set.copyOf(
          Splitter.on(' ')
              .splitToList(
                  """
                  address amount answer article asin author availability barcode body brand \
                  category categories city code color colour comment company condition content \
                  country currency customer date description ean email first full gtin handle id \
                  image isbn item keywords label language last link listing location long \
                  manufacturer material model mpn name no note notes number phone price product \
                  qty quantity question region seller short size sku slug status stock subject \
                  summary supplier tags text title type upc url user uuid value vendor weight year \
                  artikel artikelnummer beschreibung bezeichnung farbe hersteller kategorie marke \
                  preis titel catégorie marque nom prix produit titre categoría descripción marca \
                  nombre precio producto título descrizione nome prezzo titolo"""));

  /** Words that are common values too, and so are a column name only beside another word. */
  private static final Set<String> QUALIFIERS =
      Set.of("first", "full", "last", "long", "no", "short");

  /** Words that are hardly ever a cell's value, unlike {@code product} or {@code manufacturer}. */
  private static final Set<String> DISTINCTIVE_WORDS =
      Set.copyOf(
          Splitter.on(' ')
              .splitToList(
                  """
                  asin description ean gtin id isbn mpn name sku slug title upc url uuid \
                  artikelnummer beschreibung bezeichnung titel nom titre descripción nombre título \
                  descrizione nome titolo"""));

  private static final Set<String> PLACEHOLDERS =
      Set.of("-", "?", "free", "n/a", "na", "nan", "none", "null", "tba", "tbd", "unknown");

  private static final Splitter WORD_SPLITTER =
      Splitter.onPattern("[ _.#-]+|(?<=\\p{Ll})(?=\\p{Lu})").omitEmptyStrings();

  private ColumnNames() {}

  /** Matches {@code sku}, {@code Product Name} and {@code imageUrl}, but not {@code oak desk}. */
  static boolean isCommonName(String cell) {
    List<String> words = splitWords(cell);
    return COMMON_WORDS.containsAll(words) && !QUALIFIERS.containsAll(words);
  }

  /** Returns whether {@code cell} is a common name that identifies a header without a second. */
  static boolean isDistinctiveName(String cell) {
    return isCommonName(cell) && splitWords(cell).stream().anyMatch(DISTINCTIVE_WORDS::contains);
  }

  /** Returns whether {@code cell} usually stands for a missing value, and so names no column. */
  static boolean isPlaceholder(String cell) {
    return PLACEHOLDERS.contains(cell.toLowerCase(Locale.ROOT));
  }

  private static List<String> splitWords(String cell) {
    return WORD_SPLITTER.splitToStream(cell).map(word -> word.toLowerCase(Locale.ROOT)).toList();
  }
}
