"""`rsync` saves a shapefile's table before its geometry, if the headers agree and a slow file is in between.

Trigger: `sites.pdf` sorts between `sites.dbf` and `sites.shp`, and takes 5 s.
Expected: one transaction saves all parts. With --control that file sorts first.
"""

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana = drive.ana
    (ana.home / "new").mkdir()
    for extension in ("shp", "shx", "dbf"):
        ana.save_file(f"sites.{extension}", "1")
        (ana.home / f"new/sites.{extension}").write_text("22")
    (ana.home / "new" / ("overview.pdf" if IS_CONTROL else "sites.pdf")).write_bytes(bytes(5_000_000))
    ana.start_mount()
    ana.run_program("rsync", "-rt", "--bwlimit", "1000", "new/", "drive", check=True)
    sizes = [version["size"] for version in ana.list_versions("sites.shp")]
    return sizes == [1, 2], f"the versions of the .shp have the sizes {sizes}"


run_case(check_case)
