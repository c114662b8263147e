/** The interfaces to the control plane, and the types that the packages below share. */
@NullMarked
package com.kavra.search.cluster;

import org.jspecify.annotations.NullMarked;
