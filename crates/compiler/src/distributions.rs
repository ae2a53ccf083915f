//! What installers leave beside the packages that they install.

use std::collections::BTreeMap;

use crate::sources::{FILE_BYTES_MAX, Location};
use crate::{BuildError, Sources};

/// The folder that describes an installed distribution. An old one may be a file.
struct Distribution {
    /// In lower case, with underscores.
    name: String,
    /// If the folder's name has it.
    version: Option<String>,
    at: Location,
}

impl Sources {
    fn distributions(&self) -> Vec<Distribution> {
        let in_root = |root: Location| {
            self.list(&root).into_iter().filter_map(move |folder| {
                let stem = folder.strip_suffix(".dist-info").or(folder.strip_suffix(".egg-info"))?;
                let mut parts = stem.split('-');
                let (name, version) = (normalized(parts.next()?), parts.next().map(str::to_owned));
                Some(Distribution { name, version, at: root.join(&folder) })
            })
        };
        self.top().into_iter().flat_map(in_root).collect()
    }

    /// It is empty if there is no such file.
    fn text_of(&self, file: &Location) -> String {
        let bytes =
            self.is_file(file).then(|| self.read_bytes(file, FILE_BYTES_MAX).ok()).flatten();
        String::from_utf8_lossy(&bytes.unwrap_or_default()).into_owned()
    }

    /// The name is in lower case, with underscores.
    pub(crate) fn version_of(&self, name: &str) -> Option<String> {
        let Distribution { version, at, .. } =
            self.distributions().into_iter().find(|it| it.name == name)?;
        let described = |file: &Location| {
            let description = self.text_of(file);
            description.lines().find_map(|it| Some(it.strip_prefix("Version:")?.trim().to_owned()))
        };
        // The name of an `.egg-info` has `_` for each `-` of the version.
        version
            .clone()
            .filter(|it| !it.contains('_'))
            .or_else(|| [at.join("METADATA"), at.join("PKG-INFO"), at].iter().find_map(described))
            .or(version)
    }

    /// The `entry_points.txt` of each installed distribution that has one, by the distribution's name.
    pub(crate) fn entry_points(&self) -> Result<BTreeMap<String, Vec<u8>>, BuildError> {
        let mut files = BTreeMap::new();
        for Distribution { name, at, .. } in self.distributions() {
            let file = at.join("entry_points.txt");
            if self.is_file(&file) {
                files.entry(name).or_insert(self.read_bytes(&file, FILE_BYTES_MAX)?);
            }
        }
        Ok(files)
    }

    /// Whether `pip install -e` has left code by which CPython finds this module, and which a build does not run.
    pub(crate) fn is_behind_a_finder(&self, module: &str) -> bool {
        let provides = |name: &str| {
            let described = self.distributions().into_iter().filter(|it| it.name == name);
            let mut listed = described.map(|it| self.text_of(&it.at.join("top_level.txt")));
            name == normalized(module) || listed.any(|it| it.lines().any(|it| it.trim() == module))
        };
        self.top().iter().skip(1).any(|root| {
            self.list(root).iter().any(|file| {
                let Some(stem) = file.strip_suffix(".pth").filter(|it| it.contains("editable"))
                else {
                    return false;
                };
                let stem = stem.replace("editable_impl", "").replace("editable", "");
                let name = stem.trim_matches(['_', '.', '-']).split('-').next().unwrap_or_default();
                provides(&normalized(name))
                    && self.text_of(&root.join(file)).lines().any(|it| it.starts_with("import "))
            })
        })
    }
}

fn normalized(name: &str) -> String {
    name.to_lowercase().replace('.', "_")
}
