/** Resolves a query against a schema into a plan, and binds the plan to one leaf at a time. */
@NullMarked
package com.kavra.search.engine.search.plan;

import org.jspecify.annotations.NullMarked;
