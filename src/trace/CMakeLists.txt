add_layer(trace DEPENDS hivegraph_runtime)
