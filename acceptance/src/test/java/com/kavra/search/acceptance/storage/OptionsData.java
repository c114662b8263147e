package com.kavra.search.acceptance.storage;

import com.kavra.search.acceptance.storage.StoredFormatFixture.Answer;
import com.kavra.search.client.RestClient;
import java.util.List;
import java.util.stream.Stream;

/** The index {@code options}: stored settings, analysis definitions and mapping parameters. */
final class OptionsData {
  private static final String INDEX_DEFINITION =
      """
      {"settings": {"partitions_per_generation": 2, "max_voters": 5, "max_result_window": 500,
         "search.slowlog.threshold.query.warn": "2s",
         "analysis": {
           "char_filter": {"ampersand": {"type": "mapping", "mappings": ["& => and"]}},
           "tokenizer": {"prefixes": {"type": "edge_ngram", "min_gram": 2, "max_gram": 4}},
           "filter": {"aliases": {"type": "synonym_graph", "synonyms": ["futon, sofa bed"]}},
           "normalizer": {"folded": {"type": "custom", "filter": ["lowercase", "asciifolding"]}},
           "analyzer": {
             "markup": {"char_filter": ["html_strip", "ampersand"], "tokenizer": "standard",
                        "filter": ["lowercase"]},
             "shop": {"tokenizer": "standard", "filter": ["lowercase", "aliases"]},
             "completion": {"tokenizer": "prefixes", "filter": ["lowercase"]}}}},
       "mappings": {"_meta": {"revision": 3}, "date_detection": false,
         "dynamic_templates": [{"codes": {"match": "*_code", "mapping": {"type": "keyword"}}}],
         "properties": {
           "title": {"type": "text", "analyzer": "markup", "search_analyzer": "shop",
                     "fields": {"prefix": {"type": "text", "analyzer": "completion"}}},
           "summary": {"type": "text", "analyzer": "german", "norms": false, "position_increment_gap": 0},
           "brand": {"type": "keyword", "normalizer": "folded", "null_value": "none", "copy_to": "summary"},
           "stock": {"type": "integer", "ignore_malformed": true, "coerce": false},
           "popularity": {"type": "rank_feature", "positive_score_impact": false}}}}""";
  private static final List<String> DOCUMENTS =
      List.of(
          """
          {"title": "Sofa bed <b>&</b> pillow", "brand": "Möbel", "stock": "many", "popularity": 4,
           "summary": ["rote", "Stühle"], "color_code": "R-1", "weight": 30}""",
          """
          {"title": "Television", "brand": null, "stock": 7, "popularity": 16, "added": "2026-02-03"}""");
  private static final List<String> QUERIES =
      """
      {"match": {"title": "futon"}}
      {"match": {"title": "tv"}}
      {"match_phrase": {"title": "bed and pillow"}}
      {"term": {"title.prefix": "tel"}}
      {"match_phrase": {"summary": "roter Stuhl"}}
      {"match": {"summary": "Möbel"}}
      {"term": {"brand": "MOBEL"}}
      {"term": {"brand": "none"}}
      {"term": {"color_code": "R-1"}}
      {"exists": {"field": "stock"}}
      {"rank_feature": {"field": "popularity", "saturation": {"pivot": 8}}}"""
          .lines()
          .toList();

  private OptionsData() {}

  static void createIndex(RestClient client) {
    client.put("/options", INDEX_DEFINITION).requireSuccess();
    for (int id = 0; id < DOCUMENTS.size(); id++) {
      client.put("/options/_doc/" + id, DOCUMENTS.get(id)).requireSuccess();
    }
    client
        .put(
            "/options/_settings",
            """
            {"analysis.filter.aliases.synonyms": ["futon, sofa bed", "tv, television"],
             "blocks.write": true}""")
        .requireSuccess();
  }

  static List<Answer> fetchAnswers(FixtureIndex index) {
    return Stream.concat(
            Stream.of(Answer.fetch(index.client(), "/" + index.name() + "/_mapping", "")),
            QUERIES.stream().map(query -> index.fetchSearchAnswer("{\"query\": " + query + "}")))
        .toList();
  }
}
