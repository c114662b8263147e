# One handler for each field type

## Problem

A type's rules were comparisons and switches in the mapping parser, the document parser, the encoder, queries, sorts and scripts. `GEO_POINT` appeared in 19 files.
Many switches had a default, and `hasColumn` meant "has no terms", so a vector type would have compiled and been treated as a number.

## Decision

Each `FieldType` has a [sealed handler](../docs/internals/field-types.md). No stored byte, message or answer changed.

| Option | Why, or why not |
|---|---|
| Replace the enum with the sealed classes | Stored mappings and messages have the constants' names, and several hundred call sites compare them. |
| Put query plans and sort columns in the handler | They are classes of `engine`, and `model` parses documents on coordinators without it. A second hierarchy there would split each type in two. |
| The enum holds a handler with every rule that needs no index, and `engine` switches over handlers without a default (chosen) | A new type is one class, and the compiler lists the four remaining decisions. |

`NumericEncoding.decodeValue` stays a switch. Score functions and aggregations call it for each document, and the JIT compiler does not inline a call with more than two receivers. That cost was not measured.
Comparisons with `TEXT` in analysis and scoring stay too, as do the geo queries' checks for their own type: a new type needs no change there.

## Check

A program printed the outcome of 15 type names with 29 sets of parameters, and of 26 values as documents and as bounds for each valid field, with the classes from before and after.
Its 17,949 lines were equal, error texts included. `TypeHandlerTest` checks what callers assume of every handler.
