# Nine more layouts lost the window

**Found by:** A model, as an independent tester of the fixes to 2.0.0.

**How it showed.** A film went on view with no window beside `NAME.xml.part`, `meta/NAME.toml`, a `meta` that is a link, or a TOML sidecar with only labels and a broken package.

**Cause.** Any TOML sidecar ended the search, and only some names and folders raised a doubt.

**Fix.** The search goes on until there is a package or a window. Folders such as `meta` are followed through links, and whatever is in them counts for the folder that they serve. A missing movie is matched without its ending.

**Cost.** A broken package now also refuses the films around it whose TOML gives no window.

**Test.** `test_what_may_be_a_sidecar_and_is_no_use_refuses_its_film` and `test_a_links_labels_do_not_hide_its_targets_window`.
