package com.kavra.search.acceptance.search;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Generates documents and queries of every type as text, so that numbers keep their spelling. */
record QueryGenerator(RandomGenerator random) {
  /** Without replicas, every node sends most of a search to other nodes. */
  static final String INDEX_DEFINITION =
      """
      {"settings": {"number_of_shards": 3, "number_of_replicas": 0, "analysis": {
         "char_filter": {"alphanumeric": {"type": "pattern_replace", "pattern": "[^A-Za-z0-9]", "replacement": ""}},
         "normalizer": {"sku": {"char_filter": ["alphanumeric"], "filter": ["lowercase"]}}}},
       "mappings": {"properties": {
         "title": {"type": "text"}, "tag": {"type": "keyword"}, "sku": {"type": "keyword", "normalizer": "sku"},
         "stock": {"type": "integer"}, "price": {"type": "float"}, "sales": {"type": "rank_feature"},
         "sold": {"type": "date", "format": "epoch_second"},
         "offers": {"type": "nested", "properties": {"stock": {"type": "integer"}, "note": {"type": "text"}}}}}}""";

  private static final Pattern SYMBOL = Pattern.compile("<(\\w+)>");

  /** Each line has a symbol and one of its expansions. */
  private static final List<String> RULES =
      """
      document {"title": "<text> <text>", "tag": <value>, "sku": "<word>-<digit>", "stock": <digit>, "price": <number>, "sales": <digit>, "offers": [<offer>, <offer>]}
      document {"title": "<text>", "stock": <digit>, "offers": <offer>}
      offer {"stock": <digit>, "note": "<text>"}
      number 1.10
      number 1.1
      number 2e0
      number 92001901755477000000
      word red
      word Sofa
      word soft
      word <number>
      text <word> <word>
      value "<word>"
      value <number>
      field title
      field tag
      field sku
      boost "boost": 0.5
      boost "boost": 1
      boost "boost": 3
      leaf {"match": {"<field>": <value>}}
      leaf {"term": {"<field>": <value>}}
      leaf {"terms": {"<field>": [<value>, <value>]}}
      leaf {"prefix": {"<field>": <value>}}
      leaf {"wildcard": {"<field>": "<word>*"}}
      leaf {"regexp": {"<field>": "<word>.?"}}
      leaf {"fuzzy": {"<field>": <value>}}
      leaf {"range": {"tag": {"gt": <value>}}}
      leaf {"range": {"price": {"lte": <number>}}}
      leaf {"exists": {"field": "<field>"}}
      leaf {"ids": {"values": [<digit>, "1<digit>"]}}
      leaf {"match_phrase": {"title": "<text>"}}
      leaf {"match_phrase_prefix": {"title": "<word> so"}}
      leaf {"match_bool_prefix": {"title": "<text>"}}
      leaf {"multi_match": {"query": <value>, "fields": ["title^3", "tag"]}}
      leaf {"query_string": {"query": "<word> AND <field>:<word>*", "fields": ["title"]}}
      leaf {"simple_query_string": {"query": "<word> + -<word>", "fields": ["title"]}}
      leaf {"rank_feature": {"field": "sales"}}
      leaf {"nested": {"path": "offers", "query": {"match": {"offers.note": <value>}}}}
      leaf <scored>
      mode avg
      mode sum
      mode none
      scored {"function_score": {"field_value_factor": {"field": "stock"}, "min_score": <digit>, <boost>}}
      scored {"function_score": {"query": <scored>, "weight": 2, "min_score": <digit>, <boost>}}
      scored {"function_score": {"query": <scored>, "weight": 2, <boost>}}
      scored {"nested": {"path": "offers", "score_mode": "<mode>", <boost>, "query": {"function_score": {"field_value_factor": {"field": "offers.stock"}, "min_score": <digit>}}}}
      clause <leaf>
      clause <leaf>
      clause <query>
      query <leaf>
      query <leaf>
      query <scored>
      query {"bool": {"must": <clause>, "must_not": <clause>, <boost>}}
      query {"bool": {"filter": <clause>, "should": <clause>, <boost>}}
      query {"bool": {"should": [<clause>, <clause>, <clause>], "minimum_should_match": 2, <boost>}}
      query {"dis_max": {"queries": [<clause>, <clause>], <boost>}}
      query {"constant_score": {"filter": <clause>, <boost>}}
      query {"function_score": {"query": <clause>, "weight": 2, <boost>}}
      query {"boosting": {"positive": <clause>, "negative": <clause>, "negative_boost": 0.5, <boost>}}
      """
          .lines()
          .toList();

  String generateDocument() {
    return expandSymbol("document");
  }

  /** No {@code min_score} applies to a text score, since term statistics may lag. */
  String generateQuery() {
    return expandSymbol("query");
  }

  private String expandSymbol(String symbol) {
    if (symbol.equals("digit")) {
      return Integer.toString(random.nextInt(1, 10));
    }
    List<String> rules = RULES.stream().filter(rule -> rule.startsWith(symbol + " ")).toList();
    String expansion = rules.get(random.nextInt(rules.size())).substring(symbol.length() + 1);
    return SYMBOL.matcher(expansion).replaceAll(match -> expandSymbol(match.group(1)));
  }
}
