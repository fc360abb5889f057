# Vertex scans over large properties made all scans time out

Found by an independent test of request histories.

With properties of up to 30 KB under churn, six `EDGE.VERTICES` clients made nearly every scan fail after 4.7 s. A page
ended after 100,000 visited keys, whatever the size of their values, and occupied its reactor's scan thread meanwhile.

A page now also ends after 4 MiB of omitted values. The next one starts at the next list, which skips the rest of that
vertex's properties. Obsolete versions of a value are still read and not counted. Enumerations of such data take more
and shorter pages. `test_vertex_page_ends_after_large_properties` covers it.
