-- LinkBench's link table without its unused columns. One row serves both directions through two
-- covering indexes.
CREATE DATABASE graph;
CREATE TABLE graph.links (
  id1 BIGINT UNSIGNED NOT NULL,
  link_type ENUM('follow', 'like', 'member') NOT NULL,
  id2 BIGINT UNSIGNED NOT NULL,
  time BIGINT UNSIGNED NOT NULL,
  PRIMARY KEY (id1, link_type, id2),
  KEY out_links (id1, link_type, time, id2),
  KEY in_links (id2, link_type, time, id1)
) ENGINE = InnoDB;
CREATE TABLE graph.driver_state (name VARBINARY(200) PRIMARY KEY, value BLOB NOT NULL);
CREATE USER bench@'127.0.0.1';
GRANT SELECT, INSERT, DELETE ON graph.* TO bench@'127.0.0.1';
