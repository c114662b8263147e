# One search for each supported feature. For each query text, IcecatSearches replaces $TEXT with the
# text, $WORD with its longest word, $PREFIX with that word's first three letters, $TYPO with the
# word with two letters swapped, and the string "$PRICE" with a number derived from the text.
match: {query: &match {match: {title: $TEXT}}}
match, all words: {query: {match: {title: {query: $TEXT, operator: and}}}}
match, minimum_should_match: {query: {match: {title: {query: $TEXT, minimum_should_match: 75%}}}}
match, fuzziness: {query: {match: {title: {query: $TYPO, fuzziness: AUTO}}}}
match, custom analyzer: {query: {match: {title.shop: $TEXT}}}
multi_match, best_fields:
  query: {multi_match: {query: $TEXT, fields: [title^3, short_description], tie_breaker: 0.3}}
multi_match, most_fields:
  query: {multi_match: {query: $TEXT, fields: [title, title.shop, supplier.text], type: most_fields}}
multi_match, cross_fields:
  query: {multi_match: {query: $TEXT, fields: [title, short_description], type: cross_fields, operator: and}}
multi_match, phrase:
  query: {multi_match: {query: $TEXT, fields: [title, short_description], type: phrase}}
match_phrase: {query: {match_phrase: {title: $TEXT}}}
match_phrase, slop: {query: {match_phrase: {title: {query: $TEXT, slop: 3}}}}
match_phrase_prefix: {query: {match_phrase_prefix: {title: {query: $TEXT}}}}
match_phrase_prefix, short: {query: {match_phrase_prefix: {title: {query: $PREFIX}}}}
term: {query: {term: {title: $WORD}}}
term, keyword: {query: {term: {supplier: {value: $WORD, case_insensitive: true}}}}
term, boolean: {query: {bool: {must: {match: {title: $TEXT}}, filter: {term: {attr_b_touchscreen: true}}}}}
terms: {query: {terms: {supplier: [Canon, Xerox, $WORD]}}}
terms, numbers: {query: {terms: {price: [995, 4995, $PRICE]}}}
range: {query: {range: {price: {gte: $PRICE, lt: 30000}}}}
range, date: {query: {bool: {must: *match, filter: {range: {date_released: {gte: 2012-01-01||/y}}}}}}
range, keyword: {query: {range: {name: {gte: $PREFIX, lt: $WORD}}}}
bool:
  query:
    bool:
      must: *match
      filter: {range: {price: {lte: $PRICE}}}
      should: [{term: {attr_t_product_colour: Black}}, {match: {short_description: $TEXT}}]
      must_not: {term: {supplier: HP}}
bool, minimum_should_match:
  query:
    bool:
      should: [*match, {match: {short_description: $TEXT}}, {range: {attr_n_height: {gt: 99.95}}}]
      minimum_should_match: 2
exists: {query: {bool: {must: *match, filter: {exists: {field: attr_n_weight}}}}}
ids: {query: {ids: {values: ["3920564", "2101957", $WORD]}}}
prefix: {query: {prefix: {title: $PREFIX}}}
wildcard: {query: {wildcard: {title: "*$PREFIX?*"}}}
match_all: {query: {match_all: {}}}
constant_score: {query: {constant_score: {filter: *match, boost: 2}}}
dis_max: {query: {dis_max: {queries: [*match, {match: {short_description: $TEXT}}], tie_breaker: 0.5}}}
function_score:
  query:
    function_score:
      query: *match
      score_mode: sum
      functions:
        - field_value_factor: {field: attr_n_weight, modifier: log1p, factor: 0.1, missing: 1}
        - {filter: {term: {supplier: HP}}, weight: 2}
sort: {query: *match, sort: [{price: desc}, id]}
sort, missing values:
  query: *match
  sort: [{attr_t_product_colour: {order: desc, missing: _first}}, attr_n_weight, {ean: desc}, id]
from: {query: *match, sort: [date_released, id], from: 40, size: 20}
search_after: {query: *match, sort: [price, id], search_after: [$PRICE, "0"]}
_source filter: {query: *match, sort: [id], _source: {includes: [title, attr_n_*], excludes: ["*weight"]}}
post_filter: {query: *match, post_filter: {term: {supplier: HP}}, aggs: &brands {a: {terms: {field: supplier}}}}
highlight: {query: *match, sort: [id], highlight: {encoder: html, fields: {title: {}}}}
terms aggregation: {query: *match, size: 0, aggs: *brands}
terms aggregation, all documents:
  size: 0
  aggs: {a: {terms: {field: supplier, size: 50}}, b: {terms: {field: attr_b_touchscreen}}}
terms aggregation, many values:
  query: *match
  size: 0
  aggs: {a: {terms: {field: ean}}, b: {terms: {field: price}}, c: {terms: {field: attr_t_product_colour, missing: none}}}
range aggregation:
  query: *match
  size: 0
  aggs: {a: {range: {field: price, ranges: [{to: $PRICE}, {from: 1000, to: 50000}, {from: 50000, key: high}]}}}
histogram aggregation: {query: *match, size: 0, aggs: {a: {histogram: {field: price, interval: 100000}}}}
metric aggregations:
  query: *match
  size: 0
  aggs:
    a: {min: {field: date_released}}
    b: {max: {field: attr_n_weight}}
    c: {sum: {field: attr_n_width}}
    d: {avg: {field: attr_n_height}}
    e: {value_count: {field: ean}}
stats aggregation, all documents: {size: 0, aggs: {a: {stats: {field: price}}}}
filter aggregation:
  query: *match
  size: 0
  aggs: {a: {filter: {range: {price: {lt: $PRICE}}}, aggs: *brands}}
sub-aggregations:
  query: *match
  size: 0
  aggs:
    a:
      terms: {field: supplier, order: {b: desc}}
      aggs: {b: {max: {field: price}}, c: {terms: {field: attr_t_product_colour, size: 3}}}
match, edge n-grams: {query: {match: {title.start: $PREFIX}}}
match, no norms: {query: {match: {title.flat: $TEXT}}}
multi_match, bool_prefix:
  query: {multi_match: {query: $WORD $PREFIX, fields: [title, short_description], type: bool_prefix}}
simple_query_string:
  query: {simple_query_string: {query: '$WORD | "usb cable" | $PREFIX*', fields: [title, short_description]}}
fuzzy: {query: {fuzzy: {title: $TYPO}}}
boosting: {query: {boosting: {positive: *match, negative: {term: {supplier: HP}}, negative_boost: 0.5}}}
decay function:
  query: {function_score: {query: *match, gauss: {date_released: {origin: "2016-01-01", scale: 900d}}}}
rank_feature: {query: {bool: {must: *match, should: {rank_feature: {field: popularity}}}}}
min_score: {query: *match, min_score: 2.5}
explain: {query: *match, explain: true}
rescore:
  query: *match
  rescore: {window_size: 100, query: {rescore_query: {match_phrase: {title: $TEXT}}}}
collapse: {query: *match, collapse: {field: supplier}}
collapse, sorted: {query: *match, sort: [{price: desc}, id], collapse: {field: name}}
collapse, inner_hits:
  query: *match
  sort: [price, id]
  collapse: {field: supplier, inner_hits: {name: newest, sort: [{date_released: desc}, id]}}
cardinality aggregation: {query: *match, size: 0, aggs: {a: {cardinality: {field: supplier}}}}
cardinality aggregation, all documents: {size: 0, aggs: {a: {cardinality: {field: supplier}}}}
top_hits aggregation:
  query: *match
  size: 0
  aggs: {a: {terms: {field: supplier}, aggs: {b: {top_hits: {size: 2, sort: [price, id], _source: title}}}}}
filters aggregation:
  query: *match
  size: 0
  aggs: {a: {filters: {other_bucket: true, filters: {hp: {term: {supplier: HP}}, cheap: {range: {price: {lt: $PRICE}}}}}}}
global aggregation: {query: *match, size: 0, aggs: {a: {global: {}, aggs: *brands}}}
global aggregation, filtered:
  query: {bool: {must: *match, filter: {term: {supplier: HP}}}}
  size: 0
  aggs: {a: {global: {}, aggs: {b: {filter: *match, aggs: *brands}}}}
date_histogram aggregation:
  query: *match
  size: 0
  aggs: {a: {date_histogram: {field: date_released, calendar_interval: year, time_zone: Europe/Berlin}}}
date_histogram aggregation, all documents:
  size: 0
  aggs: {a: {date_histogram: {field: date_released, calendar_interval: quarter}}}
terms aggregation, include pattern:
  size: 0
  aggs: {a: {terms: {field: supplier, include: ".*$PREFIX.*"}}}
query_string:
  query: {query_string: {query: '$WORD OR "usb cable" -supplier:HP', fields: [title, short_description]}}
regexp: {query: {regexp: {title: "$PREFIX.*s"}}}
docvalue_fields: {query: *match, sort: [id], _source: false, docvalue_fields: [supplier, price]}
extended_stats aggregation: {query: *match, size: 0, aggs: {a: {extended_stats: {field: price}}}}
term suggester: {query: *match, suggest: {s: {text: $TYPO, term: {field: title}}}}
phrase suggester: {query: *match, suggest: {s: {text: $TYPO cable, phrase: {field: title}}}}
# These search VariantIndex.
nested filter:
  query:
    bool:
      must: *match
      filter: &offer
        nested:
          path: variants
          query: &red {bool: {filter: [{term: {variants.color: red}}, {range: {variants.price: {lt: $PRICE}}}]}}
nested filter, all documents: {query: *offer, track_total_hits: true}
nested term, one variant: {query: {nested: {path: variants, query: {terms: {variants.sku: [3920564-0-0, $WORD]}}}}}
nested match, scored:
  query: {bool: {must: [*match, {nested: {path: variants, query: {match: {variants.condition: like new}}}}]}}
nested match, all documents: {query: {nested: {path: variants, query: {match: {variants.condition: like new}}}}}
nested, inner_hits:
  query: {bool: {must: *match, filter: {nested: {path: variants, query: *red, inner_hits: {sort: [variants.price]}}}}}
  sort: [id]
nested sort:
  query: *match
  sort: &cheapest [{variants.price: {nested: {path: variants, filter: {range: {variants.stock: {gt: 0}}}}}}, id]
nested sort, all documents: {sort: *cheapest}
nested aggregation:
  query: *match
  size: 0
  aggs:
    a:
      nested: {path: variants}
      aggs:
        b: {terms: {field: variants.color}, aggs: {c: {reverse_nested: {}}}}
        d: {min: {field: variants.price}}
nested aggregation, all documents:
  size: 0
  aggs: {a: {nested: {path: variants}, aggs: {b: {terms: {field: variants.color}}}}}
