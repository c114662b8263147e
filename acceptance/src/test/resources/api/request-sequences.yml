# Each step is a request, its body, and the expected status (2xx by default) and values by JSON pointer.
filtered aliases:
  - {request: PUT /f1, body: {aliases: {red: {filter: {term: {color: red}}}, cheap: {filter: {range: {price: {lt: 2}}}}}}}
  - {request: PUT /f2, body: {aliases: {red: {filter: {term: {shade: ruby}}}}}}
  - {request: PUT /f1/_doc/1, body: {color: red, price: 5, title: desk}}
  - {request: PUT /f1/_doc/2, body: {color: blue, price: 1, title: desk}}
  - {request: PUT /f1/_doc/3, body: {color: blue, price: 9, title: desk, shade: ruby}}
  - {request: PUT /f2/_doc/4, body: {shade: ruby, price: 7, title: lamp}}
  - {request: PUT /f2/_doc/5, body: {color: red, price: 8, title: lamp}}
  - {request: POST /_refresh}
  - {request: GET /red/_count, /count: 2}
  - {request: 'GET /red,cheap/_count', /count: 3}
  - {request: 'GET /red,f1/_count', /count: 4}
  - {request: GET /re*/_count, /count: 2}
  - {request: 'GET /f2,ch*/_count', /count: 3}
  - {request: POST /red/_count, body: {query: {bool: {should: {term: {title: lamp}}}}}, /count: 1}
  - {request: POST /red/_count, body: {query: {bool: {filter: {term: {title: desk}}}}}, /count: 1}
  - {request: POST /red/_search, body: {aggs: {total: {sum: {field: price}}}}, /aggregations/total/value: 12.0, /hits/max_score: 1.0}
  - {request: POST /red/_search, body: {query: {match: {title: desk}}, highlight: {fields: {title: {}, color: {}}}},
     /hits/hits/0/highlight: {title: [<em>desk</em>]}, /hits/total/value: 1}
  - {request: POST /cheap/_explain/2, body: {query: {term: {title: lamp}}}, /matched: false}
  - {request: 'POST /red/_search?scroll=1m&size=1', /hits/total/value: 2}
  - {request: 'POST /_search/scroll/SCROLL_ID?scroll=1m', /hits/hits/0/_score: 1.0}
  - {request: 'POST /_search/scroll/SCROLL_ID?scroll=1m', /hits/hits: []}
  - {request: GET /f2, /f2/aliases: {red: {filter: {term: {shade: ruby}}}}}
  - {request: PUT /f1/_alias/cheap, body: {filter: {range: {price: {lt: 6}}}}}
  - {request: GET /cheap/_count, /count: 2}
  - {request: 'POST /red/_delete_by_query?scroll_size=1&refresh', body: {query: {match_all: {}}}, /deleted: 2}
  - {request: PUT /f1/_alias/cheap}
  - {request: GET /cheap/_count, /count: 2}
  - {request: PUT /f1/_alias/invalid, body: {filter: {unknown: {}}}, status: 400}
index lists:
  - {request: PUT /list1, body: {aliases: {both-lists: {}, one-size: {filter: {term: {size: 1}}}, trial: {}}}}
  - {request: PUT /list2, body: {aliases: {both-lists: {}}}}
  - {request: PUT /list1/_doc/1, body: {size: 1}}
  - {request: 'PUT /list1/_doc/2?refresh', body: {size: 2}}
  - {request: 'GET /one-size,-tri*/_count', /count: 1}
  - {request: 'GET /one-size,-tri*/_count?expand_wildcards=none', /count: 1}
  - {request: 'GET /both-lists,list*,-list1/_count', /count: 2}
  - {request: 'GET /list1,-list2/_count?ignore_unavailable=true', /count: 2}
  - {request: 'GET /list1,/_count', /count: 2}
  - {request: POST /both-lists/_explain/1, body: {query: {match_all: {}}}, status: 400}
  - {request: 'GET /list1,missing/_stats?ignore_unavailable=true', /_all/primaries/docs/count: 2}
  - {request: 'GET /_cluster/health/list1?ignore_unavailable=true'}
  - {request: 'GET /_cluster/state/metadata/list1,missing', /metadata/indices/list1/state: open}
write index:
  - {request: PUT /w1, body: {aliases: {writes: {is_write_index: false}}}}
  - {request: PUT /writes/_doc/1, body: {}, status: 400}
  - {request: PUT /w2, body: {aliases: {writes: {is_write_index: true}}}}
  - {request: PUT /writes/_doc/1, body: {stock: 1}, /_index: w2}
  - {request: POST /_aliases, body: {actions: [{add: {index: w1, alias: writes, is_write_index: true}}, {add: {index: w2, alias: writes}}]}}
  - {request: PUT /writes/_doc/1, body: {price: 1}, /_index: w1}
  - {request: POST /writes/_update/1, body: {doc: {price: 2}}, /_index: w1}
  - {request: 'GET /_cat/aliases/writes?format=json&s=index', /0/is_write_index: 'true', /1/is_write_index: '-'}
  - {request: POST /_aliases, status: 404,
     body: {actions: [{remove: {index: w1, alias: writes}}, {remove: {index: w1, alias: absent, must_exist: true}}]}}
  - {request: DELETE /writes/_doc/1, /_index: w1}
composable templates:
  - {request: PUT /_index_template/t, body: {index_patterns: [t-*], composed_of: [base]}, status: 400}
  - {request: PUT /_component_template/base, body: {template: {settings: {max_result_window: 50},
     mappings: {properties: {sku: {type: keyword, ignore_above: 5}, raw: {type: object, enabled: false}}}}}}
  - {request: PUT /_index_template/t, body: {index_patterns: [t-*], composed_of: [base], priority: 2,
     template: {mappings: {properties: {sku: {type: text}}}, aliases: {'{index}-live': {}}}}}
  - {request: PUT /_index_template/overlap, body: {index_patterns: [t-a*], priority: 2}, status: 400}
  - {request: PUT /_index_template/overlap, body: {index_patterns: [t-a*], priority: 3}}
  - {request: 'PUT /_index_template/overlap?create=true', body: {index_patterns: [u*]}, status: 400}
  - {request: PUT /t-1/_doc/1, body: {sku: 7, raw: [1, {a: 2}]}}
  - {request: GET /t-1-live, /t-1/mappings/properties/sku: {type: text}, /t-1/settings/index/max_result_window: '50'}
  - {request: PUT /t-2, body: {settings: {index: {max_result_window: 60}}, mappings: {properties: {sku: {type: long}}}}}
  - {request: GET /t-2, /t-2/mappings/properties/sku: {type: long}, /t-2/settings/index/max_result_window: '60'}
  - {request: PUT /t-a}
  - {request: GET /t-a, /t-a/aliases: {}}
  - {request: DELETE /_component_template/base, status: 400}
  - {request: DELETE /_index_template/t}
  - {request: DELETE /_index_template/t, status: 404}
  - {request: DELETE /_component_template/base}
  - {request: PUT /t-3}
  - {request: GET /t-3, /t-3/aliases: {}}
legacy templates:
  - {request: PUT /_template/high, body: {index_patterns: [l-*], order: 2, mappings: {properties: {sku: {type: keyword}},
     dynamic_templates: [{high: {match: '*', mapping: {type: keyword}}}]}}}
  - {request: PUT /_template/low, body: {index_patterns: [l-*], mappings: {properties: {stock: {type: byte}, sku: {type: keyword, ignore_above: 5}},
     dynamic_templates: [{low: {match: '*', mapping: {type: text}}}]}}}
  - {request: PUT /l-1/_doc/1, body: {name: a}}
  - {request: GET /l-1, /l-1/mappings/properties: {name: {type: keyword}, sku: {type: keyword}, stock: {type: byte}}}
  - {request: PUT /_template/invalid, body: {index_patterns: [l-*], mappings: {properties: {a: {type: unknown}}}}, status: 400}
wrapper query:
  - {request: 'PUT /wrapped/_doc/1?refresh', body: {a: 1}}
  - {request: 'PUT /wrapped/_doc/2?refresh', body: {a: 2}}
  - {request: POST /wrapped/_search, body: {query: {bool: {must_not: [{wrapper: {query: eyJ0ZXJtIjp7ImEiOjF9fQ==}}]}}},
     /hits/total/value: 1, /hits/hits/0/_id: '2'}
  - {request: POST /wrapped/_search, body: {query: {wrapper: {query: '!'}}}, status: 400}
delete by query with a size:
  - {request: 'PUT /sized/_doc/1?refresh', body: {}}
  - {request: 'PUT /sized/_doc/2?refresh', body: {}}
  - {request: POST /sized/_delete_by_query, body: {size: 1, _source: false, query: {match_all: {}}}, /deleted: 2}
snowball analyzer:
  - {request: PUT /stemmed, body: {mappings: {properties: {title: {type: text, analyzer: snowball}}}}}
  - {request: POST /stemmed/_analyze, body: {field: title, text: "The Runner's generously"},
     /tokens/0/token: runner, /tokens/0/position: 1, /tokens/1/token: generous}
several alias actions on one index:
  - {request: PUT /m1, body: {aliases: {old: {is_write_index: true}}}}
  - {request: POST /_aliases, body: {actions: [{add: {index: m1, alias: first, filter: {term: {a: b}}}},
     {add: {index: m1, alias: second, is_write_index: true}}, {remove: {index: m1, alias: old}}]}}
  - {request: GET /m1/_alias, /m1/aliases: {first: {filter: {term: {a: b}}}, second: {is_write_index: true}}}
exclusion of a filtered alias:
  - {request: PUT /e1, body: {aliases: {shop1: {filter: {term: {shop: 1}}}, shop2: {filter: {term: {shop: 2}}},
     shop3: {filter: {term: {shop: 2}}}, outlet: {filter: {term: {shop: 4}}}}}}
  - {request: PUT /e1/_doc/1, body: {shop: 1}}
  - {request: PUT /e1/_doc/2, body: {shop: 2}}
  - {request: 'PUT /e1/_doc/4?refresh', body: {shop: 4}}
  - {request: 'GET /shop*,-shop1/_search', /hits/total/value: 1, /hits/hits/0/_id: '2'}
  - {request: 'GET /shop*,-shop3/_count', /count: 2}
  - {request: 'GET /shop*,-outlet/_count', /count: 2}
  - {request: 'GET /shop*,-e1/_count', /count: 0}
suggestions without a query through a filtered alias:
  - {request: PUT /s1, body: {aliases: {titled: {filter: {exists: {field: title}}}}}}
  - {request: 'PUT /s1/_doc/1?refresh', body: {title: desk}}
  - {request: POST /titled/_search, body: {min_score: 0.5, suggest: {s: {text: dexk, term: {field: title}}}},
     /hits/hits: [], /suggest/s/0/options/0/text: desk}
explanation of a document outside a filtered alias:
  - {request: PUT /x1, body: {aliases: {active: {filter: {term: {active: true}}}}}}
  - {request: 'PUT /x1/_doc/1?refresh', body: {active: false}}
  - {request: POST /active/_explain/1, body: {query: {match_all: {}}}, /matched: false, /_index: x1}
  - {request: POST /active/_explain/2, body: {query: {match_all: {}}}, status: 404}
must_exist is false:
  - {request: PUT /optional}
  - {request: POST /_aliases, body: {actions: [{remove: {index: optional, alias: absent}}]}, status: 404}
  - {request: POST /_aliases, body: {actions: [{remove: {index: optional, alias: absent, must_exist: false}}]}}
must_exist applies to each index:
  - {request: PUT /n1, body: {aliases: {partial: {}}}}
  - {request: PUT /n2}
  - {request: POST /_aliases, body: {actions: [{remove: {indices: [n1, n2], alias: partial, must_exist: true}}]}, status: 404}
  - {request: GET /n1/_alias, /n1/aliases: {partial: {}}}
source filter replaces that of a composable template:
  - {request: PUT /_index_template/source, body: {index_patterns: [source-*], template: {mappings: {_source: {includes: [a]}}}}}
  - {request: PUT /source-1, body: {mappings: {_source: {excludes: [c]}}}}
  - {request: PUT /source-1/_doc/1, body: {a: 1, b: 2, c: 3}}
  - {request: GET /source-1/_doc/1, /_source: {a: 1, b: 2}}
