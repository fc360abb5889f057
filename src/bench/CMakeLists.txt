add_layer(bench DEPENDS hivegraph_base hivegraph_client)
