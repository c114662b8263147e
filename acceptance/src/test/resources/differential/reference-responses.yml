# The cases of ReferenceResponsesIT. Each expected response is that of OpenSearch 3.5, or status 400
# for any error. The documents of a case have the ids 1, 2 and so on.

token graph with removed tokens:
  indices:
    - definition:
        mappings: {properties: {title: {type: text}}}
        settings: {analysis: {filter: {brands: {type: synonym_graph, synonyms: ['tnf, the north face']}, parts: {type: word_delimiter_graph, preserve_original: true}, joined: {type: word_delimiter_graph, preserve_original: true, catenate_all: true}, long: {type: length, min: 2}}, analyzer: {brands: {tokenizer: standard, filter: [lowercase, brands, stop]}, parts: {tokenizer: whitespace, filter: [lowercase, parts, stop]}, long: {tokenizer: whitespace, filter: [lowercase, joined, long]}, joined: {tokenizer: whitespace, filter: [lowercase, joined, stop]}}}}
      documents: [{title: tnf jacket}, {title: a4 paper}, {title: 4k monitor}, {title: as-is sofa}]
  requests:
    - path: _search?filter_path=hits.hits._id
      body: {query: {match: {title: {query: tnf jacket, analyzer: brands, operator: and}}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {match: {title: {query: a4 paper, analyzer: parts, operator: and}}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {match: {title: {query: 4k monitor, analyzer: long}}}, sort: [_id]}
      expected: {}
    - path: _search?filter_path=hits.hits._id
      body: {query: {match: {title: {query: as-is sofa, analyzer: joined}}}, sort: [_id]}
      expected: {}
    - path: _search?filter_path=hits.hits._id
      body: {query: {match_phrase: {title: {query: tnf jacket, analyzer: brands}}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}

query string options:
  indices:
    - definition:
        mappings: {properties: {title: {type: text, analyzer: standard, search_analyzer: shop}, body: {type: text}, brand: {type: keyword}}}
        settings: {analysis: {filter: {aliases: {type: synonym_graph, synonyms: ['futon, sofa bed', 'cam, webcam']}, folding: {type: asciifolding, preserve_original: true}}, analyzer: {shop: {tokenizer: standard, filter: [lowercase, aliases]}, folded: {tokenizer: standard, filter: [lowercase, folding]}}}}
      documents: [{title: futon, brand: Oak Tree}, {title: wi-fi lamp, body: soft lamp, brand: Oak}, {title: lamp, body: oak leg}]
  requests:
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: sofa bed, fields: [title], minimum_should_match: 75%}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: Oak Tree, fields: [brand], minimum_should_match: 1}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: router wi-fi, fields: [title], minimum_should_match: 2}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: wi lamp, fields: [title^2], minimum_should_match: 2}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {simple_query_string: {query: wi-lamp, fields: [title], minimum_should_match: 2}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}
    - path: _search?filter_path=hits.hits._id,hits.hits._score
      body: {query: {query_string: {query: '"lamp"', fields: [title, body], type: most_fields}}, sort: [_score, _id]}
      expected: {hits: {hits: [{_id: '2', _score: 0.476027}, {_id: '3', _score: 0.25543672}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: '>Oak', default_field: brand}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: '>Oak', fields: [brand]}}, sort: [_id]}
      expected: {}
    - path: _search?filter_path=hits.hits._id,hits.hits._score
      body: {query: {query_string: {query: '*', fields: [body^2]}}, sort: [_score, _id]}
      expected: {hits: {hits: [{_id: '2', _score: 2.0}, {_id: '3', _score: 2.0}]}}

analyzed prefix:
  indices:
    - definition:
        mappings: {properties: {title: {type: text, analyzer: folded, search_analyzer: shop}}}
        settings: {analysis: {filter: {aliases: {type: synonym_graph, synonyms: ['futon, sofa bed', 'cam, webcam']}, folding: {type: asciifolding, preserve_original: true}}, analyzer: {shop: {tokenizer: standard, filter: [lowercase, aliases]}, folded: {tokenizer: standard, filter: [lowercase, folding]}}}}
      documents: [{title: Möbelgriff}, {title: camera}, {title: wireless mouse}]
  requests:
    - path: _search?filter_path=hits.hits._id
      body: {query: {simple_query_string: {query: möb*, fields: [title], analyze_wildcard: true, analyzer: folded}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {simple_query_string: {query: cam*, fields: [title], analyze_wildcard: true}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {simple_query_string: {query: wi-*, fields: [title], analyze_wildcard: true}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '3'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {simple_query_string: {query: oak-mou*, fields: [title], analyze_wildcard: true}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '3'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: möb*, fields: [title], analyze_wildcard: true, analyzer: folded}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: cam*, fields: [title], analyze_wildcard: true}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: wi-*, fields: [title], analyze_wildcard: true}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '3'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: oak-mou*, fields: [title], analyze_wildcard: true}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '3'}]}}

quoted stop words:
  indices:
    - definition:
        mappings: {properties: {title: {type: text, analyzer: standard, search_analyzer: stop, search_quote_analyzer: standard}}}
      documents: [{title: The The vinyl}, {title: Beatles vinyl}, {title: This Is It poster}]
  requests:
    - path: _search?filter_path=hits.hits._id
      body: {query: {simple_query_string: {query: '"this is it"', fields: [title], default_operator: and}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '3'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {simple_query_string: {query: '"the the" vinyl', fields: [title], default_operator: and}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {simple_query_string: {query: vinyl -"the the", fields: [title], default_operator: and}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: '"this is it"', fields: [title], default_operator: and}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '3'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: '"the the" vinyl', fields: [title], default_operator: and}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: vinyl -"the the", fields: [title], default_operator: and}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}

id in a field list:
  indices:
    - definition:
        mappings: {properties: {title: {type: text}}}
      documents: [{title: red sofa}, {title: oak table}]
  requests:
    - path: _search?filter_path=hits.hits._id
      body: {query: {simple_query_string: {query: '2', fields: [title, _id]}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: '2', fields: [title, _id]}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {multi_match: {query: '2', fields: [title, _id]}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: '2', default_field: _id}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: so* 2, fields: [title, _id], lenient: true}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}, {_id: '2'}]}}

analyzed numbers:
  indices:
    - definition:
        mappings: {properties: {title: {type: text}, size: {type: long}}}
      documents: [{title: red shoes, size: 42}, {title: red shoes, size: 43}, {title: red shoes, size: 44}]
  requests:
    - path: _search?filter_path=hits.hits._id
      body: {query: {multi_match: {query: shoes 42, fields: [title, size], type: cross_fields, operator: and, analyzer: standard, lenient: true}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {match: {size: {query: 42 43, analyzer: whitespace}}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}, {_id: '2'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {multi_match: {query: '42', fields: [size], type: bool_prefix}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}

phrase with synonyms:
  indices:
    - definition:
        mappings: {properties: {title: {type: text, analyzer: standard, search_analyzer: shop}}}
        settings: {analysis: {filter: {aliases: {type: synonym_graph, synonyms: ['futon, sofa bed', 'cam, webcam']}, folding: {type: asciifolding, preserve_original: true}}, analyzer: {shop: {tokenizer: standard, filter: [lowercase, aliases]}, folded: {tokenizer: standard, filter: [lowercase, folding]}}}}
      documents: [{title: red futon}, {title: new red sofa bed}, {title: blue futon}, {title: red futon or red sofa bed}, {title: red cam}]
  requests:
    - path: _search?filter_path=hits.hits._id,hits.hits._score
      body: {query: {match_phrase: {title: {query: red futon}}}, sort: [_score, _id]}
      expected: {hits: {hits: [{_id: '1', _score: 1.3839549}, {_id: '4', _score: 1.2928481}, {_id: '2', _score: 1.0629344}]}}
    - path: _search?filter_path=hits.hits._id,hits.hits._score
      body: {query: {query_string: {query: '"futon"', fields: [title]}}, sort: [_score, _id]}
      expected: {hits: {hits: [{_id: '1', _score: 1.2294947}, {_id: '3', _score: 1.2294947}, {_id: '4', _score: 1.1485561}, {_id: '2', _score: 0.94430256}]}}
    - path: _search?filter_path=hits.hits._id,hits.hits._score
      body: {query: {match_phrase: {title: {query: red cam}}}, sort: [_score, _id]}
      expected: {hits: {hits: [{_id: '5', _score: 0.8987793}]}}
    - path: _search?filter_path=hits.hits._id,hits.hits._score
      body: {query: {match_phrase: {title: {query: red futon, slop: 1}}}, sort: [_score, _id]}
      expected: {hits: {hits: [{_id: '4', _score: 0.95909554}, {_id: '2', _score: 0.84066784}, {_id: '1', _score: 0.4438543}]}}

default quote analyzer:
  indices:
    - definition:
        mappings: {properties: {title: {type: text}}}
        settings: {analysis: {analyzer: {default: {type: standard}, default_search: {type: stop}, default_search_quoted: {type: standard}}}}
      documents: [{title: lord of the rings}, {title: lord with two rings}]
  requests:
    - path: _search?filter_path=hits.hits._id
      body: {query: {match_phrase: {title: {query: lord of the rings}}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}

functions on excluded documents:
  indices:
    - definition:
        mappings: {properties: {rank: {type: long}, margin: {type: long}}}
      documents: [{rank: 100, margin: 10}, {rank: 99, margin: 20}, {rank: 98, margin: 30}, {rank: 97}, {rank: 96}, {rank: 95}, {rank: 94}, {rank: 93}]
  requests:
    - path: _search?filter_path=hits.hits._id,status
      body: {size: 3, query: {function_score: {field_value_factor: {field: rank}}}, rescore: {window_size: 3, query: {rescore_query: {function_score: {field_value_factor: {field: margin}}}}}}
      expected: {hits: {hits: [{_id: '3'}, {_id: '2'}, {_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id,status
      body: {size: 3, query: {function_score: {field_value_factor: {field: rank}}}, rescore: {window_size: 4, query: {rescore_query: {function_score: {field_value_factor: {field: margin}}}}}}
      expected: {status: 400}
    - path: _search?filter_path=hits.hits._id,hits.hits._score
      body: {query: {function_score: {field_value_factor: {field: margin}}}, sort: [_score, _id], post_filter: {exists: {field: margin}}}
      expected: {hits: {hits: [{_id: '3', _score: 30.0}, {_id: '2', _score: 20.0}, {_id: '1', _score: 10.0}]}}
    - path: _search?filter_path=hits.hits._id,hits.hits._score
      body: {query: {bool: {should: [{bool: {must: [{function_score: {field_value_factor: {field: margin}}}, {exists: {field: margin}}]}}, {term: {rank: 95}}]}}, sort: [_score, _id]}
      expected: {hits: {hits: [{_id: '3', _score: 31.0}, {_id: '2', _score: 21.0}, {_id: '1', _score: 11.0}, {_id: '6', _score: 1.0}]}}
    - path: _search?filter_path=hits.hits._id,hits.hits._score
      body: {query: {bool: {must: {boosting: {positive: {function_score: {field_value_factor: {field: rank}, boost_mode: replace}}, negative: {exists: {field: margin}}, negative_boost: 0.5}}, boost: 2}}, sort: [_score, _id], size: 2}
      expected: {hits: {hits: [{_id: '4', _score: 194.0}, {_id: '5', _score: 192.0}]}}

collapse over integer and long:
  indices:
    - definition:
        mappings: {properties: {price: {type: integer}}}
      documents: [{price: 7}]
    - definition:
        mappings: {properties: {price: {type: long}}}
      documents: [{price: 5000000000}]
  requests:
    - path: _search?filter_path=**._id
      body: {sort: [_id], collapse: {field: price, inner_hits: {name: offers}}}
      expected: {hits: {hits: [{_id: '1', inner_hits: {offers: {hits: {hits: [{_id: '1'}]}}}}, {_id: '2', inner_hits: {offers: {hits: {hits: [{_id: '2'}]}}}}]}}

missing bucket over keyword and unmapped:
  indices:
    - definition:
        mappings: {properties: {price: {type: keyword}}}
      documents: [{}]
    - definition:
        mappings: {properties: {}}
      documents: [{}]
  requests:
    - path: _search?filter_path=aggregations
      body: {aggs: {a: {terms: {field: price, missing: 0}}}}
      expected: {aggregations: {a: {doc_count_error_upper_bound: 0, sum_other_doc_count: 0, buckets: [{key: '0', doc_count: 2}]}}}

date histogram bounds:
  indices:
    - definition:
        mappings: {properties: {sold: {type: date}}}
      documents: [{sold: '2026-01-15T03:00:00Z'}, {sold: '2026-01-15T12:00:00Z'}, {sold: '2026-01-16T12:00:00Z'}]
  requests:
    - path: _search?filter_path=**.key_as_string,**.doc_count
      body: {aggs: {a: {date_histogram: {field: sold, calendar_interval: day, offset: +6h, format: yyyy-MM-dd, hard_bounds: {min: '2026-01-15', max: '2026-01-17'}}}}}
      expected: {aggregations: {a: {buckets: [{key_as_string: '2026-01-15', doc_count: 1}, {key_as_string: '2026-01-16', doc_count: 1}]}}}
    - path: _search?filter_path=**.key_as_string,**.doc_count
      body: {aggs: {a: {date_histogram: {field: sold, calendar_interval: day, offset: +6h, format: yyyy-MM-dd, extended_bounds: {min: '2026-01-15', max: '2026-01-17'}}}}}
      expected: {aggregations: {a: {buckets: [{key_as_string: '2026-01-14', doc_count: 1}, {key_as_string: '2026-01-15', doc_count: 1}, {key_as_string: '2026-01-16', doc_count: 1}, {key_as_string: '2026-01-17', doc_count: 0}]}}}
    - path: _search?filter_path=**.key_as_string,**.doc_count
      body: {aggs: {a: {date_histogram: {field: sold, calendar_interval: week, format: YYYY-ww, hard_bounds: {min: 2026-02, max: 2026-04}}}}}
      expected: {aggregations: {a: {buckets: [{key_as_string: 2026-03, doc_count: 3}]}}}
    - path: _search?filter_path=**.key_as_string,**.doc_count
      body: {aggs: {a: {date_histogram: {field: sold, calendar_interval: week, format: YYYY-ww, extended_bounds: {min: 2026-02, max: 2026-04}}}}}
      expected: {aggregations: {a: {buckets: [{key_as_string: 2026-02, doc_count: 0}, {key_as_string: 2026-03, doc_count: 3}, {key_as_string: 2026-04, doc_count: 0}]}}}
    - path: _search?filter_path=**.key_as_string,**.doc_count
      body: {aggs: {a: {date_histogram: {field: sold, calendar_interval: year, extended_bounds: {min: '2025'}}}}}
      expected: {aggregations: {a: {buckets: [{key_as_string: '2025-01-01T00:00:00.000Z', doc_count: 0}, {key_as_string: '2026-01-01T00:00:00.000Z', doc_count: 3}]}}}
    - path: _search?filter_path=**.key_as_string,**.doc_count
      body: {aggs: {a: {date_histogram: {field: sold, calendar_interval: year, extended_bounds: {min: '2027'}}}}}
      expected: {aggregations: {a: {buckets: [{key_as_string: '2026-01-01T00:00:00.000Z', doc_count: 3}]}}}
    - path: _search?filter_path=**.key_as_string,**.doc_count
      body: {aggs: {a: {date_histogram: {field: sold, calendar_interval: year, extended_bounds: {max: '2025'}}}}}
      expected: {aggregations: {a: {buckets: [{key_as_string: '2026-01-01T00:00:00.000Z', doc_count: 3}]}}}
    - path: _search?filter_path=**.key_as_string,**.doc_count
      body: {aggs: {a: {date_histogram: {field: sold, calendar_interval: year, extended_bounds: {max: '2027'}}}}}
      expected: {aggregations: {a: {buckets: [{key_as_string: '2026-01-01T00:00:00.000Z', doc_count: 3}, {key_as_string: '2027-01-01T00:00:00.000Z', doc_count: 0}]}}}

week dates:
  indices:
    - definition:
        mappings: {properties: {sold: {type: date, format: YYYY-'W'ww-e||YYYY-'W'ww}}}
      documents: [{sold: 2026-W01}, {sold: 2026-W53-7}, {sold: 2024-W10-3}]
  requests:
    - path: _search?filter_path=**.fields,**._source
      body: {sort: [sold], docvalue_fields: [sold, {field: sold, format: date}]}
      expected: {hits: {hits: [{_source: {sold: 2024-W10-3}, fields: {sold: [2024-W10-3, '2024-03-06']}}, {_source: {sold: 2026-W01}, fields: {sold: [2026-W01-1, '2025-12-29']}}, {_source: {sold: 2026-W53-7}, fields: {sold: [2026-W53-7, '2027-01-03']}}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {range: {sold: {gte: 2026-02, format: YYYY-ww}}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}

daylight saving gap:
  indices:
    - definition:
        mappings: {properties: {sold: {type: date}}}
      documents: [{sold: '2026-03-29T01:30:00+01:00'}, {sold: '2026-03-29T03:30:00+02:00'}, {sold: '2026-09-05T12:00:00-04:00'}, {sold: '2026-09-06T12:00:00-03:00'}, {sold: '2026-10-04T02:45:00+11:00'}, {sold: '1960-07-01'}]
  requests:
    - path: _search?filter_path=**.key_as_string,**.doc_count
      body: {aggs: {a: {date_histogram: {field: sold, fixed_interval: 1d, time_zone: America/Santiago, min_doc_count: 1}}}}
      expected: {aggregations: {a: {buckets: [{key_as_string: '1960-06-30T00:00:00.000-04:00', doc_count: 1}, {key_as_string: '2026-03-28T00:00:00.000-03:00', doc_count: 2}, {key_as_string: '2026-09-05T00:00:00.000-04:00', doc_count: 1}, {key_as_string: '2026-09-06T01:00:00.000-03:00', doc_count: 1}, {key_as_string: '2026-10-03T00:00:00.000-03:00', doc_count: 1}]}}}
    - path: _search?filter_path=**.key_as_string,**.doc_count
      body: {aggs: {a: {date_histogram: {field: sold, fixed_interval: 2h, time_zone: Europe/Berlin, min_doc_count: 1}}}}
      expected: {aggregations: {a: {buckets: [{key_as_string: '1960-07-01T00:00:00.000+01:00', doc_count: 1}, {key_as_string: '2026-03-29T00:00:00.000+01:00', doc_count: 1}, {key_as_string: '2026-03-29T03:00:00.000+02:00', doc_count: 1}, {key_as_string: '2026-09-05T18:00:00.000+02:00', doc_count: 1}, {key_as_string: '2026-09-06T16:00:00.000+02:00', doc_count: 1}, {key_as_string: '2026-10-03T16:00:00.000+02:00', doc_count: 1}]}}}
    - path: _search?filter_path=**.key_as_string,**.doc_count
      body: {aggs: {a: {date_histogram: {field: sold, calendar_interval: hour, time_zone: Australia/Lord_Howe, min_doc_count: 1}}}}
      expected: {aggregations: {a: {buckets: [{key_as_string: '1960-07-01T10:00:00.000+10:00', doc_count: 1}, {key_as_string: '2026-03-29T11:00:00.000+11:00', doc_count: 1}, {key_as_string: '2026-03-29T12:00:00.000+11:00', doc_count: 1}, {key_as_string: '2026-09-06T02:00:00.000+10:30', doc_count: 1}, {key_as_string: '2026-09-07T01:00:00.000+10:30', doc_count: 1}, {key_as_string: '2026-10-04T01:00:00.000+10:30', doc_count: 1}]}}}
    - path: _search?filter_path=**.doc_count
      body: {aggs: {a: {date_histogram: {field: sold, fixed_interval: 100000000d, time_zone: Europe/Berlin}}}}
      expected: {aggregations: {a: {buckets: [{doc_count: 1}, {doc_count: 5}]}}}

source excludes:
  indices:
    - definition:
        mappings: {properties: {}}
      documents: [{variants: [{cost: 1}, {}, {cost: 2, size: M}], seller: {cost: 1}, price: 1}]
  requests:
    - path: _search?filter_path=**._source
      body: {_source: {excludes: ['*.cost']}}
      expected: {hits: {hits: [{_source: {seller: {}, price: 1, variants: [{size: M}]}}]}}
    - path: _search?filter_path=**._source
      body: {_source: {excludes: [price]}}
      expected: {hits: {hits: [{_source: {seller: {cost: 1}, variants: [{cost: 1}, {}, {cost: 2, size: M}]}}]}}

request options:
  indices:
    - definition:
        mappings: {properties: {brand: {type: keyword}, stock: {type: integer}, added: {type: date, format: yyyyMMdd}, note: {type: text, index: false}}}
      documents: [{brand: a, stock: 1, added: '20250601', note: x, seller.rating: 1}, {brand: b, stock: 2, added: '20260601'}, {brand: c}]
  requests:
    - path: _search?filter_path=**.sort
      body: {sort: [{added: {missing: 0}}]}
      expected: {hits: {hits: [{sort: [0]}, {sort: [1748736000000]}, {sort: [1780272000000]}]}}
    - path: _search?filter_path=aggregations
      body: {aggs: {a: {avg: {field: rating, missing: '0'}}}}
      expected: {aggregations: {a: {value: 0.0}}}
    - path: _search?filter_path=aggregations
      body: {aggs: {a: {terms: {field: stock, exclude: [5000000000, 1]}}}}
      expected: {aggregations: {a: {doc_count_error_upper_bound: 0, sum_other_doc_count: 0, buckets: [{key: 2, doc_count: 1}]}}}
    - path: _search?filter_path=aggregations
      body: {aggs: {a: {terms: {field: _color, missing: 0}}}}
      expected: {aggregations: {a: {doc_count_error_upper_bound: 0, sum_other_doc_count: 0, buckets: [{key: '0', doc_count: 3}]}}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {range: {added: {lt: 20250601||+d}}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=aggregations
      body: {aggs: {a: {range: {field: added, ranges: [{from: '20260101'}, {from: 1000000000000}]}}}}
      expected: {aggregations: {a: {buckets: [{key: 20010909-*, from: 1000000000000.0, from_as_string: '20010909', doc_count: 2}, {key: 20260101-*, from: 1767225600000.0, from_as_string: '20260101', doc_count: 1}]}}}
    - path: _search?sort=stock:desc&filter_path=**._id
      body: {sort: [brand]}
      expected: {hits: {hits: [{_id: '1'}, {_id: '2'}, {_id: '3'}]}}
    - path: _search?docvalue_fields=brand&filter_path=**.fields
      body: {docvalue_fields: [stock], sort: [brand]}
      expected: {hits: {hits: [{fields: {stock: [1], brand: [a]}}, {fields: {stock: [2], brand: [b]}}, {fields: {brand: [c]}}]}}
    - path: _search?filter_path=hits.total.value,%20hits.hits._source.seller%5C.rating
      body: {sort: [brand]}
      expected: {hits: {total: {value: 3}, hits: [{_source: {seller.rating: 1}}]}}
    - path: _search?filter_path=hits.total.value
      body: {size: 0, docvalue_fields: [note]}
      expected: {hits: {total: {value: 3}}}
    - path: _msearch?filter_path=**.total.value
      body: "\n{}\n{}\n"
      expected: {responses: [{hits: {total: {value: 3}}}]}
    - path: _mapping
      body: {properties: {color: {type: keyword}, brand: {type: keyword, index: true, doc_values: true}, stock: {type: integer, coerce: true}}}
      expected: {acknowledged: true}
    - path: _mapping?filter_path=status
      body: {properties: {brand: {type: keyword, index: false}}}
      expected: {status: 400}
    - path: _analyze?filter_path=tokens.token
      body: {text: maentel, tokenizer: standard, filter: [{type: stemmer, language: german2}]}
      expected: {tokens: [{token: mantel}]}
    - path: _analyze?filter_path=tokens.token
      body: {text: gutane, tokenizer: standard, filter: [{type: stemmer, language: light_nynorsk}]}
      expected: {tokens: [{token: gut}]}
    - path: _analyze?filter_path=tokens.token
      body: {text: gutane, tokenizer: standard, filter: [{type: stemmer, language: minimal_nynorsk}]}
      expected: {tokens: [{token: gut}]}
    - path: _analyze?filter_path=tokens.token
      body: {text: ladies ties boxes axes shoes heroes toes dresses dishes watches caches bus glass cats is, tokenizer: standard, filter: [{type: stemmer, language: plural_english}]}
      expected: {tokens: [{token: lady}, {token: tie}, {token: box}, {token: axe}, {token: shoe}, {token: hero}, {token: to}, {token: dress}, {token: dish}, {token: watch}, {token: cache}, {token: bus}, {token: glass}, {token: cat}, {token: is}]}
    - path: _search?filter_path=aggregations
      body: {aggs: {a: {value_count: {field: delay, missing: 1d}}}}
      expected: {aggregations: {a: {value: 3}}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: 'a* [b TO b]', fields: [brand, note], lenient: true}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}, {_id: '2'}]}}

highlights:
  indices:
    - definition:
        mappings: {properties: {title: {type: text, copy_to: all, fields: {edges: {type: text, analyzer: edges}, grams: {type: text, analyzer: grams}}}, all: {type: text, store: true}, product: {type: keyword}, variants: {type: nested, properties: {color: {type: keyword}}}}}
        settings: {analysis: {tokenizer: {edges: {type: edge_ngram, min_gram: 2, max_gram: 10, token_chars: [letter]}, grams: {type: ngram, min_gram: 3, max_gram: 3}}, analyzer: {edges: {tokenizer: edges, filter: [lowercase]}, grams: {tokenizer: grams, filter: [lowercase]}}}}
      documents: [{title: Oak table, product: p1, variants: [{color: red}]}]
  requests:
    - path: _search?filter_path=**.highlight
      body: {query: {match: {title.edges: {query: table}}}, highlight: {pre_tags: ['['], post_tags: [']'], fields: {title.edges: {}}}}
      expected: {hits: {hits: [{highlight: {title.edges: ['Oak [table]']}}]}}
    - path: _search?filter_path=**.highlight
      body: {query: {match: {title.grams: {query: table}}}, highlight: {pre_tags: ['['], post_tags: [']'], fields: {title.grams: {}}}}
      expected: {hits: {hits: [{highlight: {title.grams: ['Oak [table]']}}]}}
    - path: _search?filter_path=**.highlight
      body: {query: {match: {all: {query: table}}}, highlight: {pre_tags: ['['], post_tags: [']'], fields: {all: {}}}}
      expected: {hits: {hits: [{highlight: {all: ['Oak [table]']}}]}}
    - path: _search?filter_path=**.highlight
      body: {query: {match: {title: {query: table}}}, post_filter: {match: {title: {query: oak}}}, collapse: {field: product, inner_hits: {name: best, highlight: {pre_tags: ['['], post_tags: [']'], fields: {title: {}}}}}}
      expected: {hits: {hits: [{inner_hits: {best: {hits: {hits: [{highlight: {title: ['Oak [table]']}}]}}}}]}}
    - path: _search?filter_path=**.highlight,**._id
      body: {query: {nested: {path: variants, query: {exists: {field: variants.color}}, inner_hits: {highlight: {pre_tags: ['['], post_tags: [']'], fields: {variants.color: {}}}}}}}
      expected: {hits: {hits: [{_id: '1', inner_hits: {variants: {hits: {hits: [{_id: '1'}]}}}}]}}

explain with nested top hits:
  indices:
    - definition:
        mappings: {properties: {title: {type: text}, variants: {type: nested, properties: {color: {type: keyword}}}}}
      documents: [{title: sofa, variants: [{}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {color: red}]}]
  requests:
    - path: _search?filter_path=aggregations.**._source,aggregations.**._explanation
      body: {explain: true, query: {match: {title: {query: sofa}}}, aggs: {a: {nested: {path: variants}, aggs: {b: {top_hits: {size: 1, sort: [variants.color]}}}}}}
      expected: {aggregations: {a: {b: {hits: {hits: [{_source: {color: red}}]}}}}}

minimum frequency and empty fuzzy term:
  indices:
    - definition:
        mappings: {properties: {title: {type: text}, size: {type: keyword}}}
      documents: [{title: lamp, size: M}, {title: lamb, size: ''}, {title: lamb}]
  requests:
    - path: _search?filter_path=**.options.text
      body: {suggest: {s: {text: lamx, term: {field: title, min_doc_freq: 1}}}}
      expected: {suggest: {s: [{options: [{text: lamb}]}]}}
    - path: _search?filter_path=**.options.text
      body: {suggest: {s: {text: camp, term: {field: title, prefix_length: 0}}}}
      expected: {suggest: {s: [{options: [{text: lamp}]}]}}
    - path: _search?filter_path=**.options.text
      body: {suggest: {s: {text: sofa, phrase: {field: title, confidence: 0}}}}
      expected: {suggest: {s: [{options: [{text: sofa}]}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {fuzzy: {size: {value: '', fuzziness: 2}}}}
      expected: {hits: {hits: [{_id: '2'}]}}

clocks that return to the previous day:
  indices:
    - definition:
        mappings: {properties: {sold: {type: date}}}
      documents: [{sold: ['2006-10-29T02:29:00Z', '2006-10-29T02:30:00Z']}]
  requests:
    - path: _search?filter_path=**.key_as_string
      body: {aggs: {days: {date_histogram: {field: sold, calendar_interval: day, time_zone: America/St_Johns, format: dd}}}}
      expected: {aggregations: {days: {buckets: [{key_as_string: '28'}, {key_as_string: '29'}]}}}

fragment ends:
  indices:
    - definition:
        mappings: {properties: {title: {type: text, fields: {pairs: {type: text, analyzer: pairs}}}}}
        settings: {analysis: {analyzer: {pairs: {tokenizer: standard, filter: [shingle]}}}}
      documents: [{title: 'Oak bed with vitamin a, c and one more sofa.'}]
  requests:
    - path: _search?filter_path=**.highlight
      body: {query: {match: {title: a sofa}}, highlight: {pre_tags: ['['], post_tags: [']'], fields: {title: {fragment_size: 20}}}}
      expected: {hits: {hits: [{highlight: {title: ['Oak bed with vitamin [a],', 'c and one more [sofa].']}}]}}
    - path: _search?filter_path=**.highlight
      body: {query: {match: {title.pairs: with vitamin}}, highlight: {pre_tags: ['['], post_tags: [']'], fields: {title.pairs: {fragment_size: 10}}}}
      expected: {hits: {hits: [{highlight: {title.pairs: ['Oak bed [with]', '[vitamin] a,']}}]}}
    - path: _search?filter_path=**.highlight
      body: {query: {match_phrase_prefix: {title.pairs: Oak be}}, highlight: {pre_tags: ['['], post_tags: [']'], fields: {title.pairs: {}}}}
      expected: {hits: {hits: [{highlight: {title.pairs: ['[Oak] [bed] with vitamin a, c and one more sofa.']}}]}}

fragment selection:
  indices:
    - definition:
        mappings: {properties: {title: {type: text}}}
      documents: [{title: 'Oak bed with a soft red cover and one more sofa for guests. A lamp. Soft sofa, soft sofas. Red oak.'}]
  requests:
    - path: _search?filter_path=**.highlight
      body: {query: {match: {title: {query: sofa}}}, highlight: {pre_tags: ['['], post_tags: [']'], fields: {title: {fragment_size: 30}}}}
      expected: {hits: {hits: [{highlight: {title: ['a soft red cover and one more [sofa]', 'Soft [sofa], soft sofas.']}}]}}
    - path: _search?filter_path=**.highlight
      body: {query: {match: {title: {query: soft lamp}}}, highlight: {pre_tags: ['['], post_tags: [']'], fields: {title: {fragment_size: 20, number_of_fragments: 1}}}}
      expected: {hits: {hits: [{highlight: {title: ['A [lamp].']}}]}}
    - path: _search?filter_path=**.highlight
      body: {query: {match: {title: {query: oak sofa}}}, highlight: {pre_tags: ['['], post_tags: [']'], fields: {title: {fragment_size: 36}}}}
      expected: {hits: {hits: [{highlight: {title: ['[Oak] bed with a soft red cover and one', 'more [sofa] for guests.', 'Soft [sofa], soft sofas. Red [oak].']}}]}}
    - path: _search?filter_path=**.highlight
      body: {query: {prefix: {title: so}}, highlight: {pre_tags: ['['], post_tags: [']'], fields: {title: {fragment_size: 9, order: score}}}}
      expected: {hits: {hits: [{highlight: {title: ['[Soft] [sofa],', '[soft] [sofas]', 'one more [sofa]', 'bed with a [soft]']}}]}}

order of highlighted values:
  indices:
    - definition:
        mappings: {properties: {}}
      documents: [{variants: [{label: [red sofa]}, {label: oak sofa}]}]
  requests:
    - path: _search?filter_path=**.highlight
      body: {query: {match: {variants.label: {query: sofa}}}, highlight: {pre_tags: ['['], post_tags: [']'], fields: {variants.label: {}}}}
      expected: {hits: {hits: [{highlight: {variants.label: ['oak [sofa]', 'red [sofa]']}}]}}

analyzer on a normalized keyword:
  indices:
    - definition:
        mappings: {properties: {title: {type: keyword, normalizer: folded}}}
        settings: {analysis: {normalizer: {folded: {filter: [asciifolding]}}}}
      documents: [{title: café}, {title: tea}]
  requests:
    - path: _search?filter_path=hits.hits._id
      body: {query: {match: {title: {query: café, analyzer: standard}}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: café, fields: [title], analyzer: standard}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {match_bool_prefix: {title: {query: café, analyzer: standard}}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}

highlight of a phrase with slop:
  indices:
    - definition:
        mappings: {properties: {title: {type: text}}}
      documents: [{title: red oak red sofa red lamp light}]
  requests:
    - path: _search?filter_path=**.highlight
      body: {query: {match_phrase: {title: {query: red light, slop: 3}}}, highlight: {pre_tags: ['['], post_tags: [']'], fields: {title: {}}}}
      expected: {hits: {hits: [{highlight: {title: ['red oak [red] sofa [red] lamp [light]']}}]}}
    - path: _search?filter_path=**.highlight
      body: {query: {match_phrase: {title: {query: oak red, slop: 7}}}, highlight: {pre_tags: ['['], post_tags: [']'], fields: {title: {}}}}
      expected: {hits: {hits: [{highlight: {title: ['[red] [oak] [red] sofa red lamp light']}}]}}

month detection:
  indices:
    - definition:
        mappings: {properties: {}}
      documents: [{released: 2026-01}, {released: 2026-07}]
  requests:
    - path: _search?filter_path=hits.hits._id
      body: {query: {range: {released: {gte: 2026-06}}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '2'}]}}

empty text on a boolean field:
  indices:
    - definition: {mappings: {properties: {title: {type: text}, sold: {type: boolean}}}}
      documents: [{title: sofa, sold: false}, {sold: ''}]
  requests:
    - path: _search?filter_path=hits.hits._id
      body: {query: {term: {sold: ''}}, sort: [_id]}
      expected: {status: 400}
    - path: _search?filter_path=hits.hits._id
      body: {query: {terms: {sold: ['']}}, sort: [_id]}
      expected: {status: 400}
    - path: _search?filter_path=hits.hits._id
      body: {query: {range: {sold: {gte: ''}}}, sort: [_id]}
      expected: {status: 400}
    - path: _search?filter_path=hits.hits._id
      body: {query: {multi_match: {query: ''}}, sort: [_id]}
      expected: {}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: '""'}}, sort: [_id]}
      expected: {}
    - path: _search?filter_path=hits.hits._id
      body: {query: {term: {sold: false}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}, {_id: '2'}]}}

slop of unquoted words:
  indices:
    - definition: {mappings: {properties: {title: {type: text}}}}
      documents: [{title: red running shoes}]
  requests:
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: red shoes, fields: [title], type: phrase, phrase_slop: 2}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: red shoes, fields: [title], type: phrase_prefix, phrase_slop: 2}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}

missing date in the format of the field:
  indices:
    - definition: {mappings: {properties: {day: {type: date, format: 'yyyy-MM-dd'}}}}
      documents: [{day: '2026-03-17'}, {}]
  requests:
    - path: _search?filter_path=aggregations
      body: {aggs: {days: {date_histogram: {field: day, calendar_interval: day, missing: '2026-03-17'}}}}
      expected: {aggregations: {days: {buckets: [{key_as_string: '2026-03-17', key: 1773705600000, doc_count: 2}]}}}

date histogram beside an unmapped index:
  indices:
    - definition: {mappings: {properties: {day: {type: date, format: yyyyMMdd}}}}
      documents: [{day: '20260317'}]
    - definition: {mappings: {properties: {}}}
      documents: [{}]
  requests:
    - path: _search?filter_path=aggregations
      body: {aggs: {days: {date_histogram: {field: day, calendar_interval: day}}}}
      expected: {aggregations: {days: {buckets: [{key_as_string: '20260317', key: 1773705600000, doc_count: 1}]}}}
    - path: _search?filter_path=aggregations
      body: {aggs: {days: {date_histogram: {field: day, calendar_interval: day, extended_bounds: {min: '20260316', max: '20260317'}}}}}
      expected: {aggregations: {days: {buckets: [{key_as_string: '20260316', key: 1773619200000, doc_count: 0}, {key_as_string: '20260317', key: 1773705600000, doc_count: 1}]}}}
    - path: _search?filter_path=aggregations
      body: {aggs: {days: {date_histogram: {field: added, calendar_interval: day, extended_bounds: {min: '2026-03-16', max: '2026-03-17'}}}}}
      expected: {aggregations: {days: {buckets: [{key_as_string: '2026-03-16T00:00:00.000Z', key: 1773619200000, doc_count: 0}, {key_as_string: '2026-03-17T00:00:00.000Z', key: 1773705600000, doc_count: 0}]}}}

key format beside an unmapped index:
  indices:
    - definition: {mappings: {properties: {day: {type: date, format: 'dd/MM/yyyy'}}}}
      documents: [{day: '17/03/2026'}]
    - definition: {mappings: {properties: {}}}
      documents: [{}]
  requests:
    - path: _search?filter_path=aggregations
      body: {aggs: {days: {date_histogram: {field: day, calendar_interval: day}}}}
      expected: {aggregations: {days: {buckets: [{key_as_string: '17/03/2026', key: 1773705600000, doc_count: 1}]}}}
    - path: _search?filter_path=aggregations
      body: {aggs: {days: {date_histogram: {field: day, calendar_interval: day, extended_bounds: {min: '16/03/2026', max: '17/03/2026'}}}}}
      expected: {aggregations: {days: {buckets: [{key_as_string: '16/03/2026', key: 1773619200000, doc_count: 0}, {key_as_string: '17/03/2026', key: 1773705600000, doc_count: 1}]}}}

order by a metric without values:
  indices:
    - definition: {mappings: {properties: {brand: {type: keyword}, price: {type: long}}}}
      documents: [{brand: a, price: 5}, {brand: b}, {brand: c, price: 1}]
  requests:
    - path: _search?filter_path=**.key
      body: {aggs: {brands: {terms: {field: brand, order: {price: asc}}, aggs: {price: {max: {field: price}}}}}}
      expected: {aggregations: {brands: {buckets: [{key: b}, {key: c}, {key: a}]}}}
    - path: _search?filter_path=**.key
      body: {aggs: {brands: {terms: {field: brand, order: {price: desc}}, aggs: {price: {max: {field: price}}}}}}
      expected: {aggregations: {brands: {buckets: [{key: a}, {key: c}, {key: b}]}}}
    - path: _search?filter_path=**.key
      body: {aggs: {brands: {terms: {field: brand, order: {price: asc}}, aggs: {price: {min: {field: price}}}}}}
      expected: {aggregations: {brands: {buckets: [{key: c}, {key: a}, {key: b}]}}}
    - path: _search?filter_path=**.key
      body: {aggs: {brands: {terms: {field: brand, order: {price: desc}}, aggs: {price: {min: {field: price}}}}}}
      expected: {aggregations: {brands: {buckets: [{key: b}, {key: a}, {key: c}]}}}
    - path: _search?filter_path=**.key
      body: {aggs: {brands: {terms: {field: brand, order: {price: asc}}, aggs: {price: {avg: {field: price}}}}}}
      expected: {aggregations: {brands: {buckets: [{key: c}, {key: a}, {key: b}]}}}
    - path: _search?filter_path=**.key
      body: {aggs: {brands: {terms: {field: brand, order: {price: desc}}, aggs: {price: {avg: {field: price}}}}}}
      expected: {aggregations: {brands: {buckets: [{key: a}, {key: c}, {key: b}]}}}
    - path: _search?filter_path=**.key
      body: {aggs: {brands: {terms: {field: brand, order: {price.max: asc}}, aggs: {price: {stats: {field: price}}}}}}
      expected: {aggregations: {brands: {buckets: [{key: b}, {key: c}, {key: a}]}}}
    - path: _search?filter_path=**.key
      body: {aggs: {brands: {terms: {field: brand, order: {price.max: desc}}, aggs: {price: {stats: {field: price}}}}}}
      expected: {aggregations: {brands: {buckets: [{key: a}, {key: c}, {key: b}]}}}

defaults of filters:
  indices:
    - definition: {settings: {analysis: {analyzer: {initials: {tokenizer: standard, filter: [edge_ngram]}, pairs: {tokenizer: standard, filter: [common_grams]}}}}}
      documents: []
  requests:
    - path: _analyze?filter_path=tokens.token
      body: {tokenizer: standard, filter: [{type: dictionary_decompounder, word_list: [hand, schuh, handschuh, leder, hands, huhe]}], text: lederhandschuhe}
      expected: {tokens: [{token: lederhandschuhe}, {token: leder}, {token: hand}, {token: hands}, {token: handschuh}, {token: schuh}, {token: huhe}]}
    - path: _analyze?filter_path=tokens.token
      body: {tokenizer: standard, filter: [{type: dictionary_decompounder, word_list: [hand, schuh, handschuh, leder, hands, huhe], only_longest_match: true}], text: lederhandschuhe}
      expected: {tokens: [{token: lederhandschuhe}, {token: leder}, {token: handschuh}]}
    - path: _analyze?filter_path=tokens.token
      body: {tokenizer: standard, char_filter: [{type: mapping, mappings: 'ä=>ae,ö=>oe'}], text: käse öl}
      expected: {tokens: [{token: kaese}, {token: oel}]}
    - path: _analyze?filter_path=tokens.token
      body: {tokenizer: standard, filter: [{type: stemmer_override, rules: 'mice=>mouse,geese=>goose'}], text: mice geese}
      expected: {tokens: [{token: mouse}, {token: goose}]}
    - path: _analyze?filter_path=tokens.token
      body: {analyzer: pairs, text: the sofa}
      expected: {tokens: [{token: the}, {token: sofa}]}
    - path: _analyze?filter_path=tokens.token
      body: {analyzer: initials, text: sofa}
      expected: {tokens: [{token: s}]}
    - path: _analyze?filter_path=tokens.token
      body: {tokenizer: standard, filter: [edge_ngram], text: sofa}
      expected: {tokens: [{token: s}, {token: so}]}
    - path: _analyze?filter_path=tokens.token
      body: {tokenizer: standard, filter: [{type: stemmer, language: plural_english}], text: aches hoes tomatoes beaches}
      expected: {tokens: [{token: ache}, {token: hoe}, {token: tomato}, {token: beach}]}
    - path: _analyze?filter_path=tokens.token
      body: {tokenizer: standard, filter: [{type: synonym, synonyms: ["tv => television\n\nfuton, couch"]}], text: tv}
      expected: {tokens: [{token: television}]}

highlight of an ignored keyword:
  indices:
    - definition: {mappings: {properties: {tags: {type: keyword, ignore_above: 5}}}}
      documents: [{tags: [oak veneer, oak]}, {tags: oak veneer}]
  requests:
    - path: _search?filter_path=**.highlight
      body: {query: {bool: {should: [{match_all: {}}, {prefix: {tags: oak}}]}}, sort: [_id], highlight: {fields: {tags: {}}}}
      expected: {hits: {hits: [{highlight: {tags: ['<em>oak</em>']}}]}}
    - path: _search?filter_path=**.highlight
      body: {query: {bool: {should: [{match_all: {}}, {prefix: {tags: oak}}]}}, sort: [_id], highlight: {fields: {tags: {no_match_size: 50}}}}
      expected: {hits: {hits: [{highlight: {tags: ['<em>oak</em>']}}]}}

analyzed prefix without tokens:
  indices:
    - definition: {mappings: {properties: {title: {type: text}}}}
      documents: [{title: red sofa}]
  requests:
    - path: _search?filter_path=hits.hits._id
      body: {query: {simple_query_string: {query: 'red + &*', fields: [title], analyze_wildcard: true}}, sort: [_id]}
      expected: {}
    - path: _search?filter_path=hits.hits._id
      body: {query: {simple_query_string: {query: 'red &*', fields: [title], analyze_wildcard: true}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {simple_query_string: {query: '-&*', fields: [title], analyze_wildcard: true}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: 'red AND &*', fields: [title], analyze_wildcard: true}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}

collapse at the query limits:
  indices:
    - definition: {mappings: {dynamic_templates: [{texts: {match: 'f*', mapping: {type: text}}}], properties: {seller: {type: keyword}}}}
      documents: [{seller: a, f0: w0, f1: w0, f2: w0, f3: w0, f4: w0, f5: w0, f6: w0, f7: w0, f8: w0, f9: w0, f10: w0, f11: w0, f12: w0, f13: w0, f14: w0, f15: w0, f16: w0, f17: w0, f18: w0, f19: w0, f20: w0, f21: w0, f22: w0, f23: w0, f24: w0, f25: w0, f26: w0, f27: w0, f28: w0, f29: w0, f30: w0, f31: w0}, {f0: w1}]
  requests:
    - path: _search?filter_path=**._id
      body: {query: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {term: {seller: a}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}, collapse: {field: seller, inner_hits: {name: all}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1', inner_hits: {all: {hits: {hits: [{_id: '1'}]}}}}]}}
    - path: _search?filter_path=**._id
      body: {post_filter: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {bool: {must: {term: {seller: a}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}}, collapse: {field: seller, inner_hits: {name: all}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1', inner_hits: {all: {hits: {hits: [{_id: '1'}]}}}}]}}
    - path: _search?filter_path=**._id
      body: {query: {multi_match: {query: w0 w1 w2 w3 w4 w5 w6 w7 w8 w9 w10 w11 w12 w13 w14 w15 w16 w17 w18 w19 w20 w21 w22 w23 w24 w25 w26 w27 w28 w29 w30 w31, fields: ['f*']}}, collapse: {field: seller, inner_hits: {name: all}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1', inner_hits: {all: {hits: {hits: [{_id: '1'}]}}}}, {_id: '2', inner_hits: {all: {hits: {hits: [{_id: '2'}]}}}}]}}

phrase slop beside a prefix:
  indices:
    - definition: {mappings: {properties: {title: {type: text}}}}
      documents: [{title: red big oak}, {title: oak red}]
  requests:
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: '"red oak"', fields: [title], type: bool_prefix, phrase_slop: 1, default_operator: and}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}]}}
    - path: _search?filter_path=hits.hits._id
      body: {query: {query_string: {query: red oa, fields: [title], type: bool_prefix, phrase_slop: 1, default_operator: and}}, sort: [_id]}
      expected: {hits: {hits: [{_id: '1'}, {_id: '2'}]}}

empty missing boolean:
  indices:
    - definition: {mappings: {properties: {used: {type: boolean}}}}
      documents: [{used: true}, {}]
  requests:
    - path: _search?filter_path=aggregations
      body: {aggs: {a: {terms: {field: used, missing: ''}}}}
      expected: {status: 400}

invalid bound of an unmapped date:
  indices:
    - definition: {mappings: {properties: {}}}
      documents: [{}]
  requests:
    - path: _search?filter_path=aggregations
      body: {aggs: {days: {date_histogram: {field: day, calendar_interval: day, extended_bounds: {min: '16/03/2026'}}}}}
      expected: {status: 400}

weight of a phrase prefix:
  indices:
    - definition: {mappings: {properties: {title: {type: text}}}}
      documents: [{title: oak table}, {title: oak table top}, {title: oak bench}, {title: lamp}]
  requests:
    - path: _search?filter_path=hits.max_score
      body: {query: {match_phrase_prefix: {title: oak table}}}
      expected: {hits: {max_score: 0.4771918}}
    - path: _search?filter_path=hits.max_score
      body: {query: {match_phrase_prefix: {title: oak ben}}}
      expected: {hits: {max_score: 0.7093853}}

suggestions from other field types:
  indices:
    - definition: {mappings: {properties: {brand: {type: keyword}, folded: {type: keyword, normalizer: lowercase}, code: {type: keyword, index: false}, note: {type: text, index: false}, stock: {type: long}}}}
      documents: [{brand: Oak Tree, folded: Oak Tree, code: Oak Tree, note: Oak Tree, stock: 12345}, {brand: Oak Tree, folded: Oak Tree, code: Oak Tree, note: Oak Tree, stock: 12345}, {brand: Oak Trek, folded: Oak Trek, code: Oak Trek, note: Oak Trek, stock: 12345}]
  requests:
    - path: _search?filter_path=suggest.words,suggest.phrases.**.text
      body: {suggest: {text: Oak Tre, words: {term: {field: brand}}, phrases: {phrase: {field: brand}}}}
      expected: {suggest: {phrases: [{text: Oak Tre, options: [{text: Oak Tree}, {text: Oak Trek}]}], words: [{text: Oak Tre, offset: 0, length: 7, options: [{text: Oak Tree, score: 0.85714287, freq: 2}, {text: Oak Trek, score: 0.85714287, freq: 1}]}]}}
    - path: _search?filter_path=suggest.words,suggest.phrases.**.text
      body: {suggest: {text: Oak Trek, words: {term: {field: brand}}, phrases: {phrase: {field: brand}}}}
      expected: {suggest: {phrases: [{text: Oak Trek}], words: [{text: Oak Trek, offset: 0, length: 8, options: []}]}}
    - path: _search?filter_path=suggest.words,suggest.phrases.**.text
      body: {suggest: {text: OAK Tre, words: {term: {field: folded}}, phrases: {phrase: {field: folded}}}}
      expected: {suggest: {phrases: [{text: OAK Tre, options: [{text: oak tree}, {text: oak trek}]}], words: [{text: oak tre, offset: 0, length: 7, options: [{text: oak tree, score: 0.85714287, freq: 2}, {text: oak trek, score: 0.85714287, freq: 1}]}]}}
    - path: _search?filter_path=suggest.words,suggest.phrases.**.text
      body: {suggest: {text: Oak Tre, words: {term: {field: code}}, phrases: {phrase: {field: code}}}}
      expected: {suggest: {phrases: [{text: Oak Tre}], words: [{text: Oak Tre, offset: 0, length: 7, options: []}]}}
    - path: _search?filter_path=suggest.words,suggest.phrases.**.text
      body: {suggest: {text: treb, words: {term: {field: note}}, phrases: {phrase: {field: note}}}}
      expected: {suggest: {phrases: [{text: treb}], words: [{text: treb, offset: 0, length: 4, options: []}]}}
    - path: _search?filter_path=suggest.words,suggest.phrases.**.text
      body: {suggest: {text: '12346', words: {term: {field: stock}}, phrases: {phrase: {field: stock}}}}
      expected: {suggest: {phrases: [{text: '12346'}], words: [{text: '12346', offset: 0, length: 5, options: []}]}}

suggestion for a long keyword:
  indices:
    - definition: {mappings: {properties: {title: {type: keyword}}}}
      documents: [{title: Extendable dining table in solid oak with six upholstered chairs and a bench}]
  requests:
    - path: _search?filter_path=**.freq
      body: {suggest: {titles: {text: Extendable dining table in solid oak with six upholstered chairs and a benc, term: {field: title}}}}
      expected: {suggest: {titles: [{options: [{freq: 1}]}]}}
