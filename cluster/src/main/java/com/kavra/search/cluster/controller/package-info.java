/**
 * The controller: the leader of the metadata group, which makes every change to the cluster map.
 */
@NullMarked
package com.kavra.search.cluster.controller;

import org.jspecify.annotations.NullMarked;
